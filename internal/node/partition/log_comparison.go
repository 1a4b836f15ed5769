package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// termGap exceeds the number of elections that a replica can take part in between two witnesses of the controllers.
const termGap = 1024

// logComparison is a replica's state from a restart until it has seen a leader commit. If the disk is not
// verified, it guards against two things that the replica may have forgotten:
//
//   - A term. It could vote twice, or follow a leader that it had helped to depose. The voter that it dealt with
//     has a durable witness, so the heartbeats of all voters rule this out. Otherwise it skips those terms.
//   - An entry. That may have no witness: a leader sends an entry before its own sync, and a crash erases the
//     witnesses that it has not saved. So the replica helps to elect only a log that is at least as long as that
//     of every voter that can have committed with it. Its own pre-votes collect their last entries.
//
// No timeout ends the wait. If X is unreachable, A and Y cannot tell "A and X committed, and A lost the entry"
// from "A crashed, and there was no entry".
type logComparison struct {
	// startTerm is the term on the disk. mayHaveLed is set if the replica voted for itself in it.
	startTerm  base.Term
	mayHaveLed bool
	// hasSkippedTerms is set once the replica's term is above any that it can have forgotten.
	hasSkippedTerms bool
	answers         []preVoteAnswer
}

// preVoteAnswer has the entry of raft.Group.RejectPreVote, or that of the request if the voter granted it.
type preVoteAnswer struct {
	from base.ReplicaID
	last raft.EntryID
	// representsSite is raft.Message.RepresentsSite.
	representsSite bool
}

// startComparison is called for each replica that the disk holds at the start.
func (r *replica) startComparison() {
	state := r.group.GetHardState()
	r.comparison = &logComparison{startTerm: state.Term, mayHaveLed: state.Vote == r.group.GetID()}
	r.partition.restarted = append(r.partition.restarted, r)
}

// finishComparison ends the comparison once the replica has committed an entry of the current leader. It then
// holds every entry that committed in an earlier term, and the leader has checked its part in this one.
func (r *replica) finishComparison() {
	if r.comparison != nil && r.hasSeenLeaderCommit() {
		r.comparison = nil
	}
}

func (r *replica) hasSeenLeaderCommit() bool {
	term, _ := r.group.GetEntryTerm(r.group.GetCommitIndex())
	return r.group.GetLeader() != 0 && term == r.group.GetTerm()
}

// checkMessage reports whether the group may process message. The sender repeats a message that is dropped.
func (r *replica) checkMessage(message *raft.Message) bool {
	if r.hasConflict || r.detectConflict(message) {
		return false
	}
	c, last := r.comparison, message.GetEntryID()
	if c == nil || r.isExemptFromComparison(message.Term) {
		return true
	}
	r.skipForgottenTerms(message.Term)
	answer := preVoteAnswer{from: message.From, last: last, representsSite: message.RepresentsSite}
	switch message.Type {
	case raft.MessagePreVoteResponse:
		c.recordAnswer(answer)
		return message.Reject || len(r.listAwaited(last)) == 0
	case raft.MessagePreVote, raft.MessageVote:
		c.recordAnswer(answer)
		// The group rejects an old term and a shorter log by itself.
		if message.Term < r.group.GetTerm() || last.IsBehind(r.group.GetLastID()) || len(r.listAwaited(last)) == 0 {
			return true
		}
		if message.Type == raft.MessagePreVote { // The sender may be comparing too, and needs an answer.
			r.group.RejectPreVote(message)
		}
		return false
	default:
		return true
	}
}

// isExemptFromComparison reports whether the disk is verified, or a forced recovery has chosen the shard's log
// since the start. The report of that recovery names the disks that it relies on.
func (r *replica) isExemptFromComparison(term base.Term) bool {
	return r.partition.disk.IsVerified || term.GetRecoveryNumber() > r.comparison.startTerm.GetRecoveryNumber()
}

// skipForgottenTerms raises the term if a voter's witness is missing. That deposes the leader, if there is one.
// A leader of the new term is elected after this process started, so following it is safe.
func (r *replica) skipForgottenTerms(senderTerm base.Term) {
	isUnchecked := func(member raft.Member) bool { return !member.IsLearner() && !r.isWitnessChecked(member.ID) }
	if !r.comparison.hasSkippedTerms && slices.ContainsFunc(r.getMembers(), isUnchecked) {
		r.comparison.hasSkippedTerms = true
		r.group.SkipToTerm(max(senderTerm, r.group.GetTerm()) + termGap)
		r.markDirty()
	}
}

// listAwaited returns the members that may hold a committed entry beyond last, which this disk has lost.
func (r *replica) listAwaited(last raft.EntryID) (awaited []raft.Member) {
	for _, member := range r.getMembers() {
		if r.mayHaveVoted(member, last) && member.ID != r.group.GetID() && r.mayHoldLostEntry(member, last) {
			awaited = append(awaited, member)
		}
	}
	return awaited
}

// mayHaveVoted reports whether member is a voter, or a log-only learner that an entry up to last may have promoted.
// A candidate that received that entry from the promoted member has no witness of the batch that this disk lost.
func (r *replica) mayHaveVoted(member raft.Member, last raft.EntryID) bool {
	return !member.IsLearner() || member.LogOnly && r.group.GetLastID().IsBehind(last)
}

func (r *replica) mayHoldLostEntry(voter raft.Member, last raft.EntryID) bool {
	p, c, store := r.partition, r.comparison, voter.ID.GetStore()
	remote := p.getPeer(voter.ID.GetNode())
	switch {
	case c.isAtMost(voter.ID, last), remote.WasDetachedAtStart, p.isStoreGone(store):
		return false
	case remote.EvidenceStore == store && (!c.mayHaveLed || last.Term > c.startTerm):
		// The evidence covers all that this replica sent. It omits only a leader's acknowledgments to itself, and
		// a log with an entry of a later term has every entry that those committed.
		return false
	case !r.group.CanCampaign() && r.isWitnessChecked(voter.ID):
		// A learner collects no answers. The leader that promoted it has a witness of that.
		return false
	case r.IsReachable(voter.ID):
		return true // Its answer, or its own campaign, is on the way.
	default:
		return !p.disk.IsWaived && !r.isCoveredByOtherSite(voter, last)
	}
}

// isCoveredByOtherSite reports whether voter is in this site, and the other site has answered for it. In sync
// mode, two voters of one site commit nothing by themselves.
func (r *replica) isCoveredByOtherSite(voter raft.Member, last raft.EntryID) bool {
	if !r.partition.disk.HasSeenSync || voter.Site != r.partition.options.Self.Site {
		return false
	}
	hasAnswer := false
	for _, member := range r.getMembers() {
		switch {
		case member.Site == voter.Site:
		case member.IsLearner():
			if !r.isLearnerChecked(member, last) {
				return false
			}
		case r.comparison.isAtMost(member.ID, last):
			hasAnswer = true
		default:
			return false
		}
	}
	return hasAnswer
}

// isWitnessChecked reports whether the member id knows of no batch that this disk lacks, or can never tell.
func (r *replica) isWitnessChecked(id base.ReplicaID) bool {
	p, store := r.partition, id.GetStore()
	if store == p.identity.Store || p.isStoreGone(store) {
		return true
	}
	remote := p.getPeer(id.GetNode())
	return remote.EchoedAt != 0 && remote.Store == store || remote.WasDetachedAtStart || remote.EvidenceStore == store
}

// isStoreGone reports whether store was replaced, retired or removed, or quarantined by its own node. An empty
// directory alone proves nothing, because the store's volume may only be unmounted.
func (p *Partition) isStoreGone(store base.StoreID) bool {
	if slices.Contains(p.disk.RebuildingNodes, store.GetNode()) {
		return true
	}
	node := p.topology.FindNode(store.GetNode())
	return node != nil && (node.StoreSerial > store.GetStoreSerial() || node.State == topology.NodeRemoved)
}

// listUnreachableAwaited returns the nodes whose absence keeps the replica from voting for the longest known log.
func (r *replica) listUnreachableAwaited() (nodes []base.NodeID) {
	// A learner has answers only from candidates, whose configuration may make it a voter.
	mayBeVoter := r.group.CanCampaign() || len(r.comparison.answers) > 0
	if r.hasReachableLeader() || r.isExemptFromComparison(r.group.GetTerm()) || !mayBeVoter {
		return nil
	}
	longest := r.group.GetLastID()
	for _, answer := range r.comparison.answers {
		if longest.IsBehind(answer.last) && r.IsReachable(answer.from) {
			longest = answer.last
		}
	}
	for _, member := range r.listAwaited(longest) {
		if !r.IsReachable(member.ID) {
			nodes = append(nodes, member.ID.GetNode())
		}
	}
	return nodes
}

// answerForAbsentReplica rejects a pre-vote for a replica that this store has deleted or not yet created, with
// the shortest possible log. The sender may be comparing logs under an old configuration.
func (p *Partition) answerForAbsentReplica(shard base.ShardID, request *raft.Message) {
	if request.Type == raft.MessagePreVote && request.To.GetStore() == p.identity.Store {
		p.sendShardMessage(shard, &raft.Message{
			Type: raft.MessagePreVoteResponse, From: request.To, To: request.From, Term: request.Term,
			Index: 1, LogTerm: 1, Reject: true,
		}, urgencyLazy)
	}
}

func (c *logComparison) recordAnswer(answer preVoteAnswer) {
	if answer.last.Term != 0 && !slices.Contains(c.answers, answer) { // The rejection of an old term names no entry.
		c.answers = append(c.answers, answer)
	}
}

// isAtMost reports whether voter has answered with a log that is no longer than one that ends at last.
func (c *logComparison) isAtMost(voter base.ReplicaID, last raft.EntryID) bool {
	hasAnswered := false
	for _, answer := range c.answers {
		if answer.from == voter && last.IsBehind(answer.last) {
			return false
		}
		hasAnswered = hasAnswered || answer.from == voter
	}
	return hasAnswered
}

// isLearnerChecked reports whether learner cannot have committed an entry beyond last. A swap that the disk lost may
// have made it the voter. Its witness proves nothing, because followers acknowledge only to the leader.
func (r *replica) isLearnerChecked(learner raft.Member, last raft.EntryID) bool {
	representsLearner := func(answer preVoteAnswer) bool {
		sender := r.group.GetConfig().FindMember(answer.from)
		return answer.representsSite && sender != nil && sender.Site == learner.Site && !last.IsBehind(answer.last)
	}
	return r.comparison.isAtMost(learner.ID, last) || slices.ContainsFunc(r.comparison.answers, representsLearner)
}

// queryLearners sends the pre-vote of a comparing replica to the learners, whose grants the group does not count.
func (r *replica) queryLearners() {
	if r.comparison == nil || r.isExemptFromComparison(r.group.GetTerm()) {
		return
	}
	last := r.group.GetLastID()
	for _, member := range r.getMembers() {
		isAnswerNeeded := member.LogOnly || member.Site != r.partition.options.Self.Site
		if member.IsLearner() && member.ID != r.group.GetID() && isAnswerNeeded {
			r.partition.sendShardMessage(r.shard, &raft.Message{
				Type: raft.MessagePreVote, From: r.group.GetID(), To: member.ID, Term: r.group.GetTerm(),
				Index: last.Index, LogTerm: last.Term,
			}, urgencyLazy)
		}
	}
}
