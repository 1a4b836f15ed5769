package raft

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
)

// CanCampaign reports whether the replica may become the leader. A voter whose demotion is uncommitted
// still may, because its log can be the only one that wins an election.
func (g *Group) CanCampaign() bool {
	return slices.ContainsFunc(g.configs, func(record configRecord) bool { return record.config.hasVoter(g.id) })
}

// Campaign starts a pre-vote, which leads to an election if a majority grants it. It does nothing on a
// leader or a learner. The Host calls it again while the group has no leader.
func (g *Group) Campaign() {
	if g.role == RoleLeader || !g.CanCampaign() {
		return
	}
	// An election must outlast syncs that are slower than the Host's timer. So a candidate waits for its own
	// sync, a pre-candidate still counts votes, and a voter answers the pre-vote after its vote.
	if g.role == RoleCandidate && !slices.Contains(g.votes, g.id) {
		return
	}
	g.role, g.leader, g.preVotes = RolePreCandidate, 0, append(g.preVotes[:0], g.id)
	g.requestVotes(MessagePreVote)
	if g.isElectedBy(g.preVotes) {
		g.startElection()
	}
}

// ForgetLeader makes a follower grant pre-votes, because its leader's node restarted or is suspected.
func (g *Group) ForgetLeader() {
	if g.role == RoleFollower {
		g.leader = 0
	}
}

// StepDown makes the replica a follower with no leader in its current term.
func (g *Group) StepDown() { g.becomeFollower(0) }

// StartElectionInTerm makes the replica a candidate in term, which must exceed its own. Raft needs terms to increase, but
// not to be consecutive.
func (g *Group) StartElectionInTerm(term base.Term) {
	g.becomeFollower(0)
	g.observeTerm(term - 1)
	if g.CanCampaign() {
		g.startElection()
	}
}

// startElection requests votes in parallel with the sync of the new term. The replica's own grant
// arrives after that sync, and it does not lead without it, so it never leads a term twice.
func (g *Group) startElection() {
	g.role, g.leader, g.votes = RoleCandidate, 0, g.votes[:0]
	g.state.Term++
	g.state.Vote = g.id
	g.host.SaveHardState(g.state)
	last := g.log.getLastID()
	g.sendAfterSync(Message{Type: MessageVoteResponse, To: g.id, Index: last.Index, LogTerm: last.Term})
	g.requestVotes(MessageVote)
}

func (g *Group) requestVotes(messageType MessageType) {
	last := g.log.getLastID()
	for _, member := range g.GetConfig().Members {
		if member.ID != g.id && !member.IsLearner() {
			g.send(Message{
				Type: messageType, To: member.ID, Index: last.Index, LogTerm: last.Term, RepresentsSite: g.representsSite(),
			})
		}
	}
}

// GetEntryID returns Index and LogTerm.
func (m *Message) GetEntryID() EntryID { return EntryID{Index: m.Index, Term: m.LogTerm} }

func (g *Group) handlePreVote(request *Message) {
	if request.From == g.leader {
		g.ForgetLeader()
	}
	hasLeader := g.leader != 0 && g.leader != g.id && g.host.IsReachable(g.leader)
	if g.role == RoleLeader {
		hasLeader = g.HasReachableQuorum()
	}
	if hasLeader || request.GetEntryID().IsBehind(g.log.getLastID()) {
		g.RejectPreVote(request)
	} else {
		g.answerPreVote(request, request.GetEntryID(), false)
	}
}

// RejectPreVote answers request with the last entry that can have committed by this replica's acknowledgment. The Host
// may call it instead of Step.
func (g *Group) RejectPreVote(request *Message) {
	entry := g.log.getLastID()
	// A learner counted only for entries before its demotion, which it knows to be committed. A restarted voter with
	// an old configuration must not wait for a candidate with the later ones, because there may be none.
	if !g.CanCampaign() {
		entry = g.log.getID(max(g.state.Commit, g.log.previous.Index))
	}
	g.answerPreVote(request, entry, true)
}

func (g *Group) answerPreVote(request *Message, entry EntryID, isRejected bool) {
	response := Message{Type: MessagePreVoteResponse, To: request.From, Index: entry.Index, LogTerm: entry.Term, Reject: isRejected}
	response.RepresentsSite = g.representsSite()
	if g.state.Vote == request.From {
		g.sendAfterSync(response)
	} else {
		g.send(response)
	}
}

// handleVote ignores the replica's own configuration, which may not yet show that it is a voter.
func (g *Group) handleVote(request *Message) {
	response := Message{Type: MessageVoteResponse, To: request.From, Index: request.Index, LogTerm: request.LogTerm}
	canVote := g.state.Vote == request.From || g.state.Vote == 0 && g.leader == 0
	if !canVote || request.GetEntryID().IsBehind(g.log.getLastID()) {
		response.Reject = true
		g.send(response)
		return
	}
	if g.state.Vote == 0 {
		g.becomeFollower(0)
		g.state.Vote = request.From
		g.host.SaveHardState(g.state)
	}
	response.Context = uint64(g.epoch)
	g.sendAfterSync(response)
}

// recordGrant adds a response to grants and reports whether they now elect the replica. It accepts only a
// grant for the current last entry: a candidate that crashed before its sync can campaign for the same term
// again with a shorter log, and a delayed grant does not apply to that log.
func (g *Group) recordGrant(grants *[]base.ReplicaID, response *Message) bool {
	if response.Reject || response.GetEntryID() != g.log.getLastID() || slices.Contains(*grants, response.From) {
		return false
	}
	*grants = append(*grants, response.From)
	return g.isElectedBy(*grants)
}

func (g *Group) isElectedBy(grants []base.ReplicaID) bool {
	isGranted := func(id base.ReplicaID) bool { return slices.Contains(grants, id) }
	return isGranted(g.id) && g.hasQuorum(isGranted)
}

// hasQuorum reports whether the members that satisfy isIncluded are a quorum of the latest configuration.
func (g *Group) hasQuorum(isIncluded func(base.ReplicaID) bool) bool {
	config := g.GetConfig()
	var values memberValues
	for i := range config.Members {
		if !config.Members[i].IsLearner() && isIncluded(config.Members[i].ID) {
			values[i] = 1
		}
	}
	return config.hasMajority(&values, 1)
}
