package raft

import (
	"cmp"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/invariants"
)

// configRecord is a configuration and the index of its entry, or of the image that holds it.
type configRecord struct {
	index  base.LogIndex
	config *Config
	// hasCorrectedSite is set if CorrectSites has made config differ from the entry.
	hasCorrectedSite bool
}

// Group is one replica of one Raft group. It is not safe for concurrent use. A new Group may be copied, to embed it.
type Group struct {
	id   base.ReplicaID
	host Host
	role Role
	// leader is the known leader of state.Term, or zero.
	leader base.ReplicaID
	state  HardState
	// retain is an index that every member is known to hold, so no replica needs to keep entries up to it.
	retain base.LogIndex
	// epoch is the highest epoch from the Host, from a voter, or of any entry that the log has held.
	epoch base.Epoch
	// followedEpoch is the argument of FollowEpoch, or nil.
	followedEpoch *base.Epoch

	log entryLog
	// applied describes the last entry that TakeCommitted has returned, or the installed image.
	applied ImageMeta
	// configs holds the committed configuration, then each uncommitted one in log order.
	configs []configRecord
	// latestConfig is that of the last element of configs. Reading it here saves a cache miss.
	latestConfig *Config
	// marker is the state ID of the last recovery marker, committed or not, which is at or before markerIndex.
	marker      base.StateID
	markerIndex base.LogIndex
	// catchUpTarget is the leader's commit index in the last MessageCatchUp.
	catchUpTarget base.LogIndex
	// logOnlyRetain is retain without the other site's learners. It must not reach a replica with data.
	logOnlyRetain base.LogIndex
	// hasReleasedOutageEntries is set by ReleaseOutageEntries.
	hasReleasedOutageEntries bool
	// isMissingOutageEntries is set by MarkOutageEntriesMissing.
	isMissingOutageEntries bool
	// supersededConfig precedes the committed configuration. Its config is nil if that is unknown.
	supersededConfig configRecord

	// leadership is nil unless role is RoleLeader.
	leadership *leadership
	// readContext is the last read context that was sent. It does not restart with a new term.
	readContext uint64

	// preVotes and votes list the replicas that granted the last pre-vote and the current term's vote.
	preVotes, votes []base.ReplicaID
	// outgoing is reused for every message, because an argument of an interface method escapes.
	outgoing Message
}

// NewGroup returns a follower with no leader, and takes ownership of state.Entries. It panics if
// state.Validate fails.
func NewGroup(id base.ReplicaID, host Host, state InitialState) *Group {
	if err := state.Validate(); err != nil {
		invariants.Failf("replica=%s: %v", id, err)
	}
	g := &Group{id: id, host: host, state: state.HardState}
	g.log = entryLog{previous: state.Previous, entries: state.Entries, dataSize: sumDataSize(state.Entries)}
	commitHint := state.HardState.Commit
	g.state.Commit = 0
	g.restoreApplied(state.Applied)
	g.advanceCommit(min(commitHint, g.log.getLastIndex()))
	if lastTerm := g.log.getLastID().Term; lastTerm > g.state.Term {
		g.state.Term, g.state.Vote = lastTerm, 0
	}
	return g
}

// restoreApplied replaces the applied state. It keeps the log only if the log holds the applied entry.
func (g *Group) restoreApplied(meta ImageMeta) {
	if !g.log.hasEntry(meta.EntryID) {
		g.log = entryLog{previous: meta.EntryID}
	}
	g.applied = meta
	g.RaiseEpoch(meta.Epoch)
	g.state.Commit = max(g.state.Commit, meta.Index)
	g.rescanLog()
}

// rescanLog derives the configurations and the marker from the applied state and the entries after it.
func (g *Group) rescanLog() {
	g.configs, g.supersededConfig = g.configs[:0], configRecord{}
	g.recordConfig(g.applied.Index, cmp.Or(g.applied.Config, emptyConfig))
	g.marker, g.markerIndex = g.applied.Marker, 0
	if g.marker != 0 {
		g.markerIndex = g.applied.Index
	}
	g.scanEntries(g.log.getRange(g.applied.Index, g.log.getLastIndex()))
	g.dropSupersededConfigs()
}

// scanEntries makes the epochs, configurations and markers among newly appended entries effective.
func (g *Group) scanEntries(entries []Entry) {
	for i := range entries {
		entry := &entries[i]
		g.RaiseEpoch(entry.Epoch)
		if entry.Kind == EntryConfig {
			g.recordConfig(entry.Index, entry.DecodeConfig())
		}
		if entry.Kind == EntryMarker {
			g.marker, g.markerIndex = entry.DecodeMarker(), entry.Index
		}
	}
}

func (g *Group) recordConfig(index base.LogIndex, config *Config) {
	g.configs, g.latestConfig = append(g.configs, configRecord{index: index, config: config}), config
}

func (g *Group) dropSupersededConfigs() {
	for len(g.configs) > 1 && g.configs[1].index <= g.state.Commit {
		g.supersededConfig = g.configs[0]
		g.configs = slices.Delete(g.configs, 0, 1)
	}
}

func (g *Group) advanceCommit(index base.LogIndex) {
	if index <= g.state.Commit {
		return
	}
	if index > g.log.getLastIndex() {
		invariants.Failf("replica=%s: commitIndex=%d exceeds lastIndex=%d", g.id, index, g.log.getLastIndex())
	}
	g.state.Commit = index
	g.dropSupersededConfigs()
}

// Step processes one message. It copies the Entry structs that it keeps.
func (g *Group) Step(message *Message) {
	if message.To != g.id {
		return
	}
	if message.Type == MessagePreVote && message.Term <= g.state.Term {
		g.announceLeadership(message.From)
	}
	if message.Term < g.state.Term {
		if message.Type.IsFromLeader() || message.Type == MessagePreVote || message.Type == MessageVote {
			// Any response carries the current term, which makes the sender a follower.
			g.send(Message{Type: MessagePreVoteResponse, To: message.From, Reject: true})
		}
		return
	}
	g.observeTerm(message.Term)
	switch {
	case message.Type.IsFromLeader():
		g.stepFromLeader(message)
	case message.Type == MessagePreVote:
		g.handlePreVote(message)
	case message.Type == MessageVote:
		g.handleVote(message)
	case message.Type == MessagePreVoteResponse && g.role == RolePreCandidate:
		if g.recordGrant(&g.preVotes, message) {
			g.startElection()
		}
	case message.Type == MessageVoteResponse && (g.role == RoleCandidate || g.role == RolePreCandidate):
		g.RaiseEpoch(min(base.Epoch(message.Context), base.MaxEpoch-1))
		if g.recordGrant(&g.votes, message) {
			g.becomeLeader()
		}
	case message.Type == MessageAppendResponse && g.role == RoleLeader:
		g.handleAppendResponse(message)
	case message.Type == MessageReadResponse && g.role == RoleLeader:
		g.handleReadResponse(message)
	}
}

// observeTerm makes the replica a follower in term, if term is higher than its own.
func (g *Group) observeTerm(term base.Term) {
	if term > g.state.Term {
		g.becomeFollower(0)
		g.state.Term, g.state.Vote = term, 0
		g.host.SaveHardState(g.state)
	}
}

func (g *Group) becomeFollower(leader base.ReplicaID) {
	if g.role == RoleLeader {
		g.saveProposals() // A follower acknowledges its whole log, so all of it must have been saved.
	}
	g.role, g.leader, g.leadership, g.preVotes, g.votes = RoleFollower, leader, nil, nil, nil
}

func (g *Group) prepareMessage(message Message) *Message {
	g.outgoing = message
	g.outgoing.From, g.outgoing.Term = g.id, g.state.Term
	return &g.outgoing
}

func (g *Group) send(message Message) {
	g.host.SendMessage(g.prepareMessage(message))
	g.outgoing.Entries = nil
}

func (g *Group) sendAfterSync(message Message) {
	message.IsLogOnly = g.IsLogOnly()
	g.host.SendMessageAfterSync(g.prepareMessage(message))
}

// TakeCommitted returns up to maxCount committed entries that it has not returned before, and counts
// them as applied. The result stays valid, and the caller must not modify it.
func (g *Group) TakeCommitted(maxCount int) []Entry {
	count := min(g.state.Commit-g.applied.Index, base.LogIndex(maxCount))
	entries := g.log.getRange(g.applied.Index, g.applied.Index+count)
	for i := range entries {
		g.applied.Advance(&entries[i])
	}
	return entries
}

// Compact drops the in-memory entries up to through, or up to the applied index if that is lower.
func (g *Group) Compact(through base.LogIndex) {
	through = min(through, g.applied.Index)
	if through > g.log.previous.Index {
		g.bypassRelayThrough(through)
		g.log.compactThrough(through)
	}
}
