package raft

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
)

// A leader sends each entry to the other site once. The voter of that site, the relay, passes it to its site's learner.
//
// The relay keeps no state for this. A MessageAppend whose Context is n asks it to send the learner the n entries that end
// with the message's last entry, or with its predecessor if it has none. By the log matching property those are the leader's
// entries, so the relay sends exactly the message that the leader would have sent, in the leader's name. The learner answers the leader.
// A relay can therefore only delay or lose a message, which Raft tolerates.

// relayRoute is a leader's route to one learner. It is valid for one configuration.
type relayRoute struct {
	// voter and learner are nil if there is no route.
	voter, learner *peer
	// voterIndex is the last index of the last MessageAppend to voter.
	voterIndex base.LogIndex
	// relayedIndex is the last index that was sent to learner through voter, or zero after a rewind.
	relayedIndex base.LogIndex
	// isBypassed is set during resendDirectly.
	isBypassed bool
}

// findRelayedLearner returns the member to which a relay in site forwards, or nil.
func (c *Config) findRelayedLearner(site base.SiteID) *Member {
	index := slices.IndexFunc(c.Members, func(member Member) bool { return member.Site == site && member.IsLearner() && !member.LogOnly })
	if index < 0 {
		return nil
	}
	return &c.Members[index]
}

// SetRelay makes a leader send the entries of a learner through the voter id of the other site, or directly if id is zero.
// A change of the configuration ends the route, and the call sets none until that has committed and the voter holds it.
func (g *Group) SetRelay(id base.ReplicaID) {
	if g.role != RoleLeader {
		return
	}
	var next relayRoute
	if voter := g.findPeer(id); voter != nil && voter.Voter && voter.Site != g.leadership.site && !g.HasPendingConfig() && g.HoldsLatestConfig(id) {
		if learner := g.GetConfig().findRelayedLearner(voter.Site); learner != nil {
			next = relayRoute{voter: voter, learner: g.findPeer(learner.ID), voterIndex: voter.next - 1}
		}
	}
	route := &g.leadership.relay
	if previous := route.learner; next.voter != route.voter {
		g.rewindRelayed()
		if *route = next; previous != nil && previous.next <= g.leadership.savedIndex {
			g.replicateEntries(previous)
		}
		if learner := next.learner; learner != nil && learner.State == ProgressReplicate && learner.Match+1 < learner.next {
			g.repeatUnacknowledged(learner) // Later entries could overtake those on the direct route.
			g.replicateEntries(learner)
		}
	}
}

// rewindRelayed makes the leader repeat the entries that the relay may not have forwarded.
func (g *Group) rewindRelayed() {
	route := &g.leadership.relay
	if route.learner != nil && route.relayedIndex > route.learner.Match {
		g.repeatUnacknowledged(route.learner)
	}
	route.relayedIndex = 0
}

// repeatUnacknowledged keeps the member's state, so a learner stays eligible for a swap.
func (g *Group) repeatUnacknowledged(member *peer) {
	if member.State == ProgressReplicate {
		member.next = min(member.next, max(member.Match, g.log.previous.Index)+1)
	}
	member.setState(member.State)
}

// bypassRelayThrough precedes the compaction of the log through index. If the relay failed afterwards, its learner would
// have to pull the entries up to there before it could take the vote.
func (g *Group) bypassRelayThrough(index base.LogIndex) {
	if g.leadership == nil || g.leadership.relay.learner == nil {
		return
	}
	route := &g.leadership.relay
	learner, through := route.learner, min(index, route.relayedIndex)
	if learner.Match >= through || learner.State == ProgressCatchUp || !g.log.hasIndex(learner.Match) || !g.host.IsReachable(learner.ID) {
		return
	}
	// A copy of the progress leaves the later entries, which may be a whole backlog, to the relay.
	direct := *learner
	for direct.next = direct.Match + 1; direct.next <= through; {
		count, _ := g.sendAppend(&direct, through)
		direct.next += base.LogIndex(count)
	}
}

// isRelayed reports whether the next entries of member take the relay.
func (g *Group) isRelayed(member *peer) bool {
	route := &g.leadership.relay
	return member == route.learner && !route.isBypassed && route.voter.State != ProgressCatchUp && !route.voter.IsStalled()
}

// prepareRoute returns the last index that may be sent to member now.
func (g *Group) prepareRoute(member *peer) base.LogIndex {
	switch route := &g.leadership.relay; {
	case member != route.learner:
	case !g.isRelayed(member):
		g.rewindRelayed()
	case g.host.IsReachable(route.voter.ID):
		return max(route.voterIndex, route.voter.Match, member.next-1)
	default:
		return member.next - 1 // The Host ends the route unless it expects the relay to return.
	}
	return g.leadership.savedIndex
}

// routeAppend takes a MessageAppend for member whose entries have size. It redirects one for the learner to the relay, without
// the entries. It lets one for the relay serve the learner too, if that needs the same entries.
func (g *Group) routeAppend(member *peer, message *Message, size int) {
	route, count := &g.leadership.relay, len(message.Entries)
	lastIndex := message.Index + base.LogIndex(count)
	if member == route.voter {
		route.voterIndex = lastIndex
	}
	switch learner := route.learner; {
	case count == 0 || learner == nil:
	case g.isRelayed(member):
		message.To, message.Index, message.LogTerm = route.voter.ID, lastIndex, message.Entries[count-1].Term
		message.Entries, message.Context, route.relayedIndex = nil, uint64(count), lastIndex
	case member == route.voter && learner.next == member.next && g.canShareMessage(learner) && learner.reserveWindow():
		learner.next, learner.openWindowSize = lastIndex+1, learner.openWindowSize+size
		learner.sentCommit, learner.sentRetain = member.sentCommit, member.sentRetain
		message.Context, route.relayedIndex = uint64(count), lastIndex
	case member == route.voter && member.State == ProgressProbe && learner.State != ProgressCatchUp &&
		learner.Match >= message.Index && learner.Match < lastIndex:
		// A request of its own would wait behind the backlog of an interruption. The learner's response updates its progress.
		message.Context = uint64(count)
	}
}

// routeCommit lets a MessageCommit for the relay serve the learner too, if that is valid and due. Unlike an append, it is valid
// only for a member whose log is known to match, so its Context names the learner.
func (g *Group) routeCommit(member *peer, message *Message) {
	route := &g.leadership.relay
	if learner := route.learner; member == route.voter && learner.Match >= message.Commit && g.isCommitOverdue(learner) && g.canShareMessage(learner) {
		learner.sentCommit, learner.sentRetain, message.Context = message.Commit, message.Retain, uint64(learner.ID)
	}
}

func (g *Group) canShareMessage(learner *peer) bool {
	return learner.State == ProgressReplicate && g.isRelayed(learner) && g.host.IsReachable(learner.ID)
}

// retryRelayed is retryMember for a learner that has not acknowledged its relayed entries. It reports whether member is one.
// While the relay has a backlog, or has acknowledged no more than the learner, the entries may be queued on a saturated link.
func (g *Group) retryRelayed(member *peer) bool {
	route := &g.leadership.relay
	if member != route.learner || route.relayedIndex <= member.Match || member.State == ProgressCatchUp {
		return false
	}
	isQueued := g.host.HasBacklog(route.voter.ID) || member.State == ProgressReplicate && route.voter.Match <= member.Match
	if isQueued && g.isRelayed(member) {
		member.retryCount = 0
	} else if member.retryCount > 1 {
		g.resendDirectly()
	}
	return true
}

func (g *Group) resendDirectly() {
	route := &g.leadership.relay
	route.isBypassed = true
	g.replicateEntries(route.learner)
	route.isBypassed = false
}

// forwardMessage is the relay's part. It follows the handling of a MessageAppend or MessageCommit whose Context is not zero.
func (g *Group) forwardMessage(request *Message) {
	self := g.GetConfig().FindMember(g.id)
	if self == nil {
		return
	}
	learner := g.GetConfig().findRelayedLearner(self.Site)
	if learner == nil || learner.ID == g.id || learner.ID == request.From || !g.host.IsReachable(learner.ID) {
		return
	}
	forwarded := Message{Type: request.Type, From: request.From, To: learner.ID, Term: request.Term, Commit: request.Commit, Retain: request.Retain}
	if request.Type == MessageCommit && request.Context != uint64(learner.ID) {
		return
	}
	if request.Type == MessageAppend {
		last := request.GetEntryID()
		if count := len(request.Entries); count > 0 {
			last = request.Entries[count-1].GetID()
		}
		if !g.log.hasEntry(last) || request.Context > uint64(last.Index-g.log.previous.Index) {
			return
		}
		previous := g.log.getID(last.Index - base.LogIndex(request.Context))
		forwarded.Index, forwarded.LogTerm, forwarded.Entries = previous.Index, previous.Term, g.log.getRange(previous.Index, last.Index)
	}
	g.outgoing = forwarded
	g.host.SendMessage(&g.outgoing)
	g.outgoing.Entries = nil
}
