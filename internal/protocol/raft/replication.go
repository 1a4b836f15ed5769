package raft

import "github.com/puvela/twinkv/internal/core/base"

const (
	// maxMessageSize bounds the entries of one MessageAppend, unless it has a single entry.
	maxMessageSize = 256 << 10
	// windowSize is the size of a flow control window. At most two windows are unacknowledged per member.
	windowSize = 1 << 20
	// maxUnpacedBacklogSize bounds the committed entries that a returning member gets at once if no commit waits for
	// it. All shards of its node return together, and their sum would delay the leader's other traffic.
	maxUnpacedBacklogSize = 4 << 10
	// catchUpRetryInterval is the number of Retry calls between two MessageCatchUp to one member.
	catchUpRetryInterval = 5
	// maxStalledRetryCount is the number of Retry calls without progress after which a member is stalled.
	maxStalledRetryCount = 5
)

// ProgressState is the way in which a leader updates a member.
type ProgressState uint8

const (
	// ProgressProbe sends one append at a time, until the member's log is known to match.
	ProgressProbe ProgressState = iota
	// ProgressReplicate pipelines appends.
	ProgressReplicate
	// ProgressCatchUp sends no entries, while the member pulls committed ones.
	ProgressCatchUp
)

func (s ProgressState) String() string { return [...]string{"probe", "replicate", "catch-up"}[s] }

// Progress is a leader's view of one member.
type Progress struct {
	// Match is the highest index known to be durable on the member and equal to the leader's log.
	Match base.LogIndex
	State ProgressState
	// stalledRetryCount counts the Retry calls at which the member lacked a committed entry, since Match last advanced.
	stalledRetryCount uint8
}

// IsStalled reports whether the member has long lacked a committed entry without any progress.
func (p Progress) IsStalled() bool { return p.stalledRetryCount == maxStalledRetryCount }

type peer struct {
	Member
	Progress
	// next is the index of the next entry to send.
	next base.LogIndex
	// missingIndex is an entry that the member lacked at its last rejection in this term, or zero.
	missingIndex base.LogIndex
	// rejectedTerm is the highest term that a rejection in this term has shown in the member's log, if hasRejected is set.
	rejectedTerm base.Term
	hasRejected  bool
	// closedWindowIndex is the last index of the previous window; openWindowSize counts bytes sent since.
	closedWindowIndex base.LogIndex
	openWindowSize    int
	// sentCommit and sentRetain are the indexes in the last message to the member.
	sentCommit, sentRetain base.LogIndex
	// readContext is the highest one that the member has confirmed in this term.
	readContext uint64
	// isProbeSent is set while a probe waits for its response.
	isProbeSent bool
	// hasReportedData is set once the member has acknowledged entries with an applied state that has data.
	hasReportedData bool
	// retryCount is the number of Retry calls since the member last made progress.
	retryCount uint8
}

func (p *peer) setState(state ProgressState) {
	p.State, p.isProbeSent, p.retryCount, p.closedWindowIndex, p.openWindowSize = state, false, 0, 0, 0
}

// reserveWindow reports whether flow control allows another append.
func (p *peer) reserveWindow() bool {
	if p.openWindowSize >= windowSize && p.Match >= p.closedWindowIndex {
		p.closedWindowIndex, p.openWindowSize = p.next-1, 0
	}
	return p.openWindowSize < windowSize
}

// replicateEntries sends whatever the member's state allows, and then what a learner has waited for its relay to get.
func (g *Group) replicateEntries(member *peer) {
	g.replicateToMember(member)
	if route := &g.leadership.relay; member == route.voter && route.learner.next <= g.leadership.savedIndex {
		g.replicateToMember(route.learner)
	}
}

func (g *Group) replicateToMember(member *peer) {
	if member.ID == g.id || member.State == ProgressCatchUp {
		return
	}
	if !g.host.IsReachable(member.ID) {
		member.setState(ProgressProbe)
		return
	}
	through := g.prepareRoute(member)
	if member.isProbeSent {
		return
	}
	if g.needsCatchUp(member) {
		member.setState(ProgressCatchUp)
		g.sendCommit(member)
		return
	}
	if member.State == ProgressProbe {
		member.isProbeSent = true
		// An outage loses the entries in flight, so the member will probably reject this probe. With entries in it, the
		// backlog of the outage would cross the link twice.
		if member.next-1 > member.Match && member.next != member.missingIndex && (member.IsLearner() && member.Match > 0 || g.isProbeLarge(member)) {
			through = member.next - 1
		}
		g.sendAppend(member, through)
		return
	}
	for member.next <= through && member.reserveWindow() {
		count, size := g.sendAppend(member, through)
		member.next += base.LogIndex(count)
		member.openWindowSize += size
	}
}

// needsCatchUp reports whether the member must pull its next entries. Besides entries that are not in
// memory, that covers a backlog that no commit waits for, which the Host must pace.
func (g *Group) needsCatchUp(member *peer) bool {
	if member.next <= g.log.previous.Index {
		return true
	}
	if member.State != ProgressProbe || member.next > g.state.Commit || g.host.GetStateID() == 0 {
		return false
	}
	if member.Site != g.leadership.site && !g.IsTwoSiteRuleActive() {
		return true
	}
	unpaced, _ := limitSize(g.log.getRange(member.next-1, g.state.Commit), maxUnpacedBacklogSize)
	return member.next+base.LogIndex(len(unpaced)) <= g.state.Commit && g.canCommitWithoutProbes()
}

// canCommitWithoutProbes reports whether the leader and the reachable members that it pipelines to satisfy the commit rule.
func (g *Group) canCommitWithoutProbes() bool {
	var values memberValues
	for i := range g.leadership.peers {
		if member := &g.leadership.peers[i]; member.ID == g.id ||
			member.State == ProgressReplicate && g.host.IsReachable(member.ID) {
			values[i] = 1
		}
	}
	return g.GetConfig().computeCommitIndex(&values, g.getCommitRule()) == 1
}

// sendAppend sends one message with entries from member.next up to through.
func (g *Group) sendAppend(member *peer, through base.LogIndex) (count, size int) {
	previous := g.log.getID(member.next - 1)
	entries, size := limitSize(g.log.getRange(previous.Index, through), maxMessageSize)
	member.sentCommit = min(g.state.Commit, previous.Index+base.LogIndex(len(entries)))
	member.sentRetain = g.getRetainFor(member)
	message := Message{
		Type: MessageAppend, To: member.ID, Index: previous.Index, LogTerm: previous.Term,
		Commit: g.state.Commit, Retain: member.sentRetain, IsLogOnly: member.LogOnly, Entries: entries,
	}
	g.routeAppend(member, &message, size)
	g.send(message)
	return len(entries), size
}

// sendCommit sends the commit index as far as the member's log is known to match.
func (g *Group) sendCommit(member *peer) {
	member.sentCommit, member.sentRetain = min(g.state.Commit, member.Match), g.getRetainFor(member)
	message := Message{
		Type: MessageCommit, To: member.ID, Commit: member.sentCommit, Retain: member.sentRetain,
		IsLogOnly: member.LogOnly,
	}
	if member.State == ProgressCatchUp {
		message.Type, message.Index, message.Commit = MessageCatchUp, member.Match, g.state.Commit
	} else {
		g.routeCommit(member, &message)
	}
	g.send(message)
}

func (g *Group) isCommitOverdue(member *peer) bool {
	return member.State == ProgressReplicate &&
		(member.sentCommit < min(g.state.Commit, member.Match) || member.sentRetain < g.getRetainFor(member))
}

func (g *Group) isReachablePeer(member *peer) bool {
	return member.ID != g.id && g.host.IsReachable(member.ID)
}

func (g *Group) sendCommits() {
	if relay := g.leadership.relay.voter; relay != nil && g.isCommitOverdue(relay) && g.isReachablePeer(relay) {
		g.sendCommit(relay) // It may serve the learner too.
	}
	for i := range g.leadership.peers {
		if member := &g.leadership.peers[i]; g.isCommitOverdue(member) && g.isReachablePeer(member) {
			g.sendCommit(member)
		}
	}
}

// isFullyAcknowledged reports whether no prompt acknowledgment is outstanding that could advance the
// commit index or the retain index.
func (g *Group) isFullyAcknowledged() bool {
	for i := range g.leadership.peers {
		member := &g.leadership.peers[i]
		if member.Match < g.leadership.savedIndex &&
			(member.ID == g.id || member.State == ProgressReplicate && g.host.IsReachable(member.ID)) {
			return false
		}
	}
	return true
}

func (g *Group) handleAppendResponse(response *Message) {
	member := g.findPeer(response.From)
	if member == nil || response.Index > g.leadership.savedIndex {
		return
	}
	if response.Reject {
		g.handleRejection(member, response)
		return
	}
	if response.Context == contextCommitRequest {
		member.sentCommit = 0
		return
	}
	if response.Index > 0 && !response.IsLogOnly {
		member.hasReportedData = true
	}
	isProgress := response.Index > member.Match
	member.Match = max(member.Match, response.Index)
	isConfirmed := member.State == ProgressProbe && response.Index+1 >= member.next ||
		member.State == ProgressCatchUp &&
			(response.Context == contextCaughtUp || member.Match == g.leadership.savedIndex)
	if isConfirmed {
		member.setState(ProgressReplicate)
		member.next = member.Match + 1
	}
	if isProgress {
		member.next, member.retryCount = max(member.next, member.Match+1), 0
		member.stalledRetryCount = 0
		g.RefreshCommit()
		member = g.findPeer(response.From) // Leaving a joint configuration rebuilds the peers.
		g.continueTransfer(member)
	}
	if member.next <= g.leadership.savedIndex {
		g.replicateEntries(member)
	}
}

func (g *Group) handleRejection(member *peer, response *Message) {
	member.rejectedTerm, member.hasRejected = max(member.rejectedTerm, response.LogTerm), true
	isStale := response.Index <= member.Match || member.State == ProgressCatchUp ||
		member.State == ProgressProbe && response.Index != member.next-1
	if isStale {
		return
	}
	hint := g.log.findPossibleMatch(EntryID{Index: base.LogIndex(response.Context), Term: response.LogTerm})
	member.setState(ProgressProbe)
	member.next = max(member.Match, min(hint, response.Index-1)) + 1
	member.missingIndex = member.next
	g.replicateEntries(member)
}

// ProbeMember makes a leader contact a member that became reachable or restarted, even if it is up to date.
func (g *Group) ProbeMember(id base.ReplicaID) {
	member := g.findPeer(id)
	if member == nil || id == g.id {
		return
	}
	if member.State == ProgressCatchUp {
		g.sendCommit(member)
		return
	}
	member.setState(ProgressProbe)
	// An interruption has lost the entries in flight. Commits wait for this voter, so it gets them without a rejection first.
	if member.Voter && member.Site != g.leadership.site && member.Match > 0 && g.log.hasIndex(member.Match) && g.IsTwoSiteRuleActive() {
		member.next = member.Match + 1
	}
	g.replicateEntries(member)
}

// announceLeadership tells a member that campaigns who leads. A pre-vote shows no loss of the entries in flight, and a member
// repeats it, so those are not sent again. The answer to an empty append shows whether they were lost.
func (g *Group) announceLeadership(id base.ReplicaID) {
	member := g.findPeer(id)
	switch {
	case member == nil || !g.isReachablePeer(member):
	case (member.State == ProgressReplicate || member.isProbeSent) && g.log.hasIndex(member.next-1):
		g.sendAppend(member, member.next-1)
	default:
		g.ProbeMember(id)
	}
}

// RequestAcknowledgment makes a leader send an empty append to a member that has unacknowledged entries in flight. A Host
// that delays messages to batch them should send that one at once.
func (g *Group) RequestAcknowledgment(id base.ReplicaID) {
	member := g.findPeer(id)
	if member != nil && member.State == ProgressReplicate && member.Match < member.next-1 && g.isReachablePeer(member) &&
		g.log.hasIndex(member.next-1) {
		g.sendAppend(member, member.next-1)
	}
}

// RequestLastTerm makes a leader send an empty append at the end of its log, whose answer decides LacksTerm.
func (g *Group) RequestLastTerm(id base.ReplicaID) {
	if member := g.findPeer(id); member != nil && g.isReachablePeer(member) {
		last := g.log.getID(g.leadership.savedIndex)
		g.send(Message{
			Type: MessageAppend, To: id, Index: last.Index, LogTerm: last.Term, Retain: g.getRetainFor(member), IsLogOnly: member.LogOnly,
		})
	}
}

func (g *Group) isAwaited(member *peer) bool {
	return member.State != ProgressReplicate || member.Match < g.leadership.savedIndex
}

// MemberSet has a bit for each member of one configuration, in their order.
type MemberSet uint16

// GetPullingMembers returns the members of the latest configuration that the leader has in ProgressCatchUp.
func (g *Group) GetPullingMembers() (members MemberSet) {
	for i, peers := 0, g.getPeers(); i < len(peers); i++ {
		if peers[i].State == ProgressCatchUp {
			members |= 1 << i
		}
	}
	return members
}

// NeedsRetry reports whether the leader awaits a message from a reachable member, or owes one.
func (g *Group) NeedsRetry() bool { return g.needsRetry(true) }

// NeedsPromptRetry is NeedsRetry without the members that are catching up. Those can take minutes, and
// Retry only repeats MessageCatchUp to them, so the Host may call it less often.
func (g *Group) NeedsPromptRetry() bool { return g.needsRetry(false) }

func (g *Group) needsRetry(includesCatchUp bool) bool {
	if g.role != RoleLeader {
		return false
	}
	for i := range g.leadership.peers {
		member := &g.leadership.peers[i]
		if (includesCatchUp || member.State != ProgressCatchUp) && (g.isAwaited(member) || g.isCommitOverdue(member)) &&
			g.isReachablePeer(member) {
			return true
		}
	}
	return g.hasUnconfirmedRead() || g.leadership.transferTarget != 0 || g.isDemoted()
}

// Retry recovers from the loss of any message but MessageCommit. The Host calls it periodically while NeedsRetry holds.
func (g *Group) Retry() {
	if g.role != RoleLeader {
		return
	}
	if g.isDemoted() {
		g.transferToBestVoter()
	}
	for i := range g.leadership.peers {
		if member := &g.leadership.peers[i]; g.isReachablePeer(member) {
			g.retryMember(member)
			g.continueTransfer(member)
		}
	}
	g.sendCommits()
	if g.hasUnconfirmedRead() {
		g.sendReads()
	}
}

// isProbeLarge reports whether repeating the member's unanswered probe would send more than maxUnpacedBacklogSize.
// On a slow link, the copies would be queued faster than they leave.
func (g *Group) isProbeLarge(member *peer) bool {
	if !member.isProbeSent || !g.log.hasIndex(member.next-1) {
		return false
	}
	_, size := limitSize(g.log.getRange(member.next-1, g.leadership.savedIndex), maxMessageSize)
	return size > maxUnpacedBacklogSize && !g.needsCatchUp(member)
}

// isProbeQueued reports whether the member's unanswered probe may wait in a backlog. The small probes of many shards can be all of it.
func (g *Group) isProbeQueued(member *peer) bool {
	return member.isProbeSent && g.host.HasBacklog(member.ID) && !g.needsCatchUp(member)
}

func (g *Group) retryMember(member *peer) {
	if !g.isAwaited(member) {
		return
	}
	member.retryCount++
	if member.Match < g.state.Commit && !member.IsStalled() {
		member.stalledRetryCount++
	}
	switch {
	case g.retryRelayed(member):
	case member.State == ProgressCatchUp:
		if member.retryCount >= catchUpRetryInterval {
			member.retryCount = 0
			g.sendCommit(member)
		}
	case member.retryCount == 1 && (member.State == ProgressReplicate || member.isProbeSent):
		// The outstanding message may have been sent just before this call.
	case member.State == ProgressReplicate && g.log.hasIndex(member.next-1), g.isProbeLarge(member), g.isProbeQueued(member):
		// The answer to an empty append shows whether entries were lost. It does not repeat them if they are only slow.
		member.retryCount = 1
		g.sendAppend(member, member.next-1)
	default:
		member.setState(ProgressProbe)
		g.replicateEntries(member)
	}
}
