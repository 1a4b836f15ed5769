package partition

import (
	"cmp"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// termGap exceeds the number of elections that a replica can take part in between two witnesses of the controllers.
const termGap = 1024

// logComparison is a replica's state from a restart or its creation until it has seen a leader commit. It guards
// against three things that the replica may have forgotten:
//
//   - A term. It could vote twice, or follow a leader that it had helped to depose. The successor of that leader is
//     one of the leader's members, and has a durable witness. So the heartbeats of all those members rule this out.
//     Otherwise the replica skips those terms.
//   - An epoch. A leader that it elects could add entries to a published snapshot. Two voters of one site confirm a
//     snapshot without any entry, so no log shows that. The node therefore always skips those epochs.
//   - An entry. That may have no witness: a leader sends an entry before its own sync, and a crash erases the
//     witnesses that it has not saved. But the first committed entry that a candidate lacks is on a majority of the
//     candidate's voters. So the replica helps to elect only a log that is at least as long as each of theirs. Its own
//     pre-votes collect their last entries.
//
// The rules use the sender's configuration, because the replica may have forgotten any change of its own.
//
// No timeout ends the wait. If X is unreachable, A and Y cannot tell "A and X committed, and A lost the entry"
// from "A crashed, and there was no entry".
type logComparison struct {
	// startTerm is the term on the disk. mayHaveLed is set if the replica voted for itself in it.
	startTerm  base.Term
	mayHaveLed bool
	// isCreated is set if the replica starts empty. A rollback may have erased an earlier one with the
	// same ID, which no verification of the remaining replicas rules out.
	isCreated bool
	// isProofSaved is set once saveNewMembers has recorded the replica.
	isProofSaved bool
	// hasSkippedTerms is set once the replica's term is above any that it can have forgotten.
	hasSkippedTerms bool
	// skipBase is the term from which it last skipped. The terms of consideredSenders have entered that skip.
	skipBase          base.Term
	consideredSenders []base.ReplicaID
	// queriedLeader leads queriedTerm, and was asked for its members. The leader of checkedTerm has answered.
	queriedLeader            base.ReplicaID
	queriedTerm, checkedTerm base.Term
	// hasLeaderMembers is set if that answer named the members, which needs version.V3.
	hasLeaderMembers bool
	answers          []preVoteAnswer
	// candidates has the latest request of each other replica that has named its members.
	candidates []candidate
}

// candidate is a replica that asks for votes.
type candidate struct {
	id     base.ReplicaID
	last   raft.EntryID
	config *raft.Config
}

// preVoteAnswer has the entry of raft.Group.RejectPreVote, or that of the request if the voter granted it.
type preVoteAnswer struct {
	from base.ReplicaID
	last raft.EntryID
	// representsSite is raft.Message.RepresentsSite.
	representsSite bool
}

// startComparison is called for each replica that the disk holds at the start, or that a leader's message creates.
func (r *replica) startComparison() {
	state := r.group.GetHardState()
	r.comparison = &logComparison{
		startTerm: state.Term, mayHaveLed: state.Vote == r.group.GetID(), isCreated: r.group.GetLastID().Index == 0,
	}
	r.partition.restarted = append(r.partition.restarted, r)
}

// finishComparison ends the comparison once the replica has committed an entry of the current leader. It then
// holds every entry that committed in an earlier term, and the leader has checked its part in this one.
func (r *replica) finishComparison() {
	if r.comparison != nil && r.hasSeenLeaderCommit() {
		r.comparison = nil
		r.invalidateNeighbors()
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
	c := r.comparison
	if c == nil || r.isExemptFromComparison(message.Term) {
		return true
	}
	if !r.partition.disk.IsVerified {
		r.partition.snapshots.machine.SkipForgottenEpochs(r.partition.disk.ReservedEpoch)
	}
	sender := candidate{message.From, message.GetEntryID(), cmp.Or(message.Config, r.group.MergeRecentConfigs())}
	// If the leader has named no members, only its entries reveal those that the disk has forgotten.
	if message.Term != c.checkedTerm || !c.hasLeaderMembers && !r.partition.disk.IsVerified {
		r.skipForgottenTerms(message, sender.config)
	}
	switch message.Type {
	case raft.MessagePreVoteResponse:
		c.recordAnswer(message)
		if message.From == c.queriedLeader && message.Term == c.queriedTerm {
			c.checkedTerm, c.hasLeaderMembers = message.Term, message.Config != nil
		}
		return message.Reject || len(r.listAwaited(candidate{message.To, sender.last, r.group.MergeRecentConfigs()})) == 0
	case raft.MessagePreVote, raft.MessageVote:
		c.recordAnswer(message)
		return r.checkVoteRequest(message, sender)
	default:
		return !message.Type.IsFromLeader() || r.checkLeaderMessage(message)
	}
}

// checkLeaderMessage reports whether the replica may follow the sender of message. Otherwise it asks for the sender's
// members. The leader answers a pre-vote with those, and then probes the replica again.
func (r *replica) checkLeaderMessage(message *raft.Message) bool {
	c := r.comparison
	if c.hasSkippedTerms || message.Term == c.checkedTerm || message.Term < r.group.GetTerm() {
		return true
	}
	c.queriedLeader, c.queriedTerm = message.From, message.Term
	r.sendQuery(message.From, urgencyNow)
	return false
}

// nameMembers adds the replica's members to its requests for votes and pre-votes, and to its answers to pre-votes.
// Nobody needs those of a follower.
func (r *replica) nameMembers(message *raft.Message) {
	switch message.Type {
	case raft.MessagePreVote, raft.MessageVote, raft.MessagePreVoteResponse:
		current := r.partition.topology
		if current != nil && current.ClusterVersion >= version.V3 && r.group.GetRole() != raft.RoleFollower {
			message.Config = r.group.MergeRecentConfigs()
		}
	default:
	}
}

func (r *replica) checkVoteRequest(request *raft.Message, sender candidate) bool {
	// The group rejects an old term and a shorter log by itself.
	if request.Term < r.group.GetTerm() || sender.last.IsBehind(r.group.GetLastID()) {
		return true
	}
	if request.Config != nil {
		r.recordCandidate(sender)
	}
	if len(r.listAwaited(sender)) == 0 {
		return true
	}
	if request.Type == raft.MessagePreVote { // The sender may be comparing too, and needs an answer.
		r.group.RejectPreVote(request)
	}
	for _, member := range sender.config.Members {
		// A query names no members, and is itself an answer, so queries cause no endless exchange.
		if !r.comparison.hasAnswer(member.ID) && (request.Config != nil || !r.group.CanCampaign()) {
			r.queryMember(member)
		}
	}
	return false
}

// recordCandidate makes the members of sender neighbors, so that they can be queried.
func (r *replica) recordCandidate(sender candidate) {
	c := r.comparison
	c.candidates = append(slices.DeleteFunc(c.candidates, func(known candidate) bool { return known.id == sender.id }), sender)
	r.invalidateNeighbors()
}

// isExemptFromComparison reports whether the disk is verified, or a forced recovery has chosen the shard's log
// since the start. The report of that recovery names the disks that it relies on.
func (r *replica) isExemptFromComparison(term base.Term) bool {
	c := r.comparison
	return r.partition.disk.IsVerified && !c.isCreated || term.GetRecoveryNumber() > c.startTerm.GetRecoveryNumber()
}

// skipForgottenTerms raises the term if the witness of a member of config is missing. That deposes the leader, if
// there is one. A leader of the new term is elected after this process started, so following it is safe.
func (r *replica) skipForgottenTerms(message *raft.Message, config *raft.Config) {
	c, self := r.comparison, config.FindMember(r.group.GetID())
	if c.hasSkippedTerms && !r.mayRevealForgottenSkip(message) {
		return
	}
	if c.isCreated && (self == nil || self.IsLearner()) { // A member that is really new starts as a learner.
		return
	}
	if slices.ContainsFunc(config.Members, func(member raft.Member) bool { return !r.isWitnessChecked(member.ID) }) {
		c.hasSkippedTerms, c.skipBase = true, max(message.Term, r.group.GetTerm())
		c.consideredSenders = append(c.consideredSenders, message.From)
		r.partition.snapshots.machine.SkipForgottenEpochs(r.partition.disk.ReservedEpoch) // The disk of an erased replica may count as verified.
		r.group.SkipToTerm(c.skipBase + termGap)
		r.markDirty()
	}
}

// mayRevealForgottenSkip reports whether message is the first of its sender, and has a term that the last skip did not start
// from. Another replica may have skipped to that term, and the elections after it may be forgotten too. A vote ends this
// check, because the answers of the voters precede it.
func (r *replica) mayRevealForgottenSkip(message *raft.Message) bool {
	c := r.comparison
	if slices.Contains(c.consideredSenders, message.From) {
		return false
	}
	c.consideredSenders = append(c.consideredSenders, message.From)
	return message.Term > c.skipBase && r.group.GetHardState().Vote == 0
}

// listAwaited returns the voters of target that may hold a committed entry which target lacks, and this disk has lost.
func (r *replica) listAwaited(target candidate) (awaited []raft.Member) {
	for _, member := range target.config.Members {
		if r.mayHaveVoted(member, target) && member.ID != r.group.GetID() && r.mayHoldLostEntry(member, target) {
			awaited = append(awaited, member)
		}
	}
	return awaited
}

// mayHaveVoted reports whether member is a voter of target, or may be one by an entry that this disk lacks.
func (r *replica) mayHaveVoted(member raft.Member, target candidate) bool {
	return !member.IsLearner() || r.mayBeUnnamedVoter(member) && r.group.GetLastID().IsBehind(target.last)
}

// mayBeUnnamedVoter reports whether learner was added in order to vote, and candidates do not name their members. A
// candidate that received the promotion from learner itself has no witness of the batch that this disk lost.
func (r *replica) mayBeUnnamedVoter(learner raft.Member) bool {
	return learner.LogOnly && r.partition.topology.ClusterVersion < version.V3
}

func (r *replica) mayHoldLostEntry(voter raft.Member, target candidate) bool {
	p, c, store, last := r.partition, r.comparison, voter.ID.GetStore(), target.last
	remote := p.getPeer(voter.ID.GetNode())
	switch {
	case c.isAtMost(voter.ID, last), remote.WasDetachedAtStart, p.isStoreGone(store):
		return false
	case remote.EvidenceStore == store && (!c.mayHaveLed || last.Term > c.startTerm):
		// The evidence covers all that this replica sent. It omits only a leader's acknowledgments to itself, and
		// a log with an entry of a later term has every entry that those committed.
		return false
	case r.IsReachable(voter.ID):
		return true // Its answer, or its own campaign, is on the way.
	default:
		return !p.disk.IsWaived && !r.isCoveredByOtherSite(voter, target)
	}
}

// isCoveredByOtherSite reports whether voter is in this site, and the other site has answered for it. In sync
// mode, two voters of one site commit nothing by themselves.
func (r *replica) isCoveredByOtherSite(voter raft.Member, target candidate) bool {
	if !r.partition.disk.HasSeenSync || voter.Site != r.partition.options.Self.Site {
		return false
	}
	hasAnswer := false
	for _, member := range target.config.Members {
		switch {
		case member.Site == voter.Site:
		case member.IsLearner():
			if !r.comparison.isLearnerChecked(member, target) {
				return false
			}
		case r.comparison.isAtMost(member.ID, target.last):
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
	if r.hasReachableLeader() || r.isExemptFromComparison(r.group.GetTerm()) || !mayBeVoter || r.detached != nil {
		return nil
	}
	longest := candidate{r.group.GetID(), r.group.GetLastID(), r.group.MergeRecentConfigs()}
	for _, answer := range r.comparison.answers {
		if longest.last.IsBehind(answer.last) && r.IsReachable(answer.from) {
			longest.id, longest.last = answer.from, answer.last
		}
	}
	for _, known := range r.comparison.candidates {
		if known.last == longest.last {
			longest = known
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

func (c *logComparison) recordAnswer(message *raft.Message) {
	answer := preVoteAnswer{from: message.From, last: message.GetEntryID(), representsSite: message.RepresentsSite}
	if answer.last.Term != 0 && !slices.Contains(c.answers, answer) { // The rejection of an old term names no entry.
		c.answers = append(c.answers, answer)
	}
}

func (c *logComparison) hasAnswer(from base.ReplicaID) bool {
	return slices.ContainsFunc(c.answers, func(answer preVoteAnswer) bool { return answer.from == from })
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
func (c *logComparison) isLearnerChecked(learner raft.Member, target candidate) bool {
	representsLearner := func(answer preVoteAnswer) bool {
		sender := target.config.FindMember(answer.from)
		return answer.representsSite && sender != nil && sender.Site == learner.Site && !target.last.IsBehind(answer.last)
	}
	return c.isAtMost(learner.ID, target.last) || slices.ContainsFunc(c.answers, representsLearner)
}

// queryLearners sends the pre-vote of a comparing replica to the learners, whose grants the group does not count.
func (r *replica) queryLearners() {
	if r.comparison == nil || r.isExemptFromComparison(r.group.GetTerm()) {
		return
	}
	for _, member := range r.group.MergeRecentConfigs().Members {
		if member.IsLearner() {
			r.queryMember(member)
		}
	}
}

// queryMember asks member for its last entry, unless no rule uses the answer.
func (r *replica) queryMember(member raft.Member) {
	if member.ID != r.group.GetID() && (!member.IsLearner() || r.mayBeUnnamedVoter(member) || member.Site != r.partition.options.Self.Site) {
		r.sendQuery(member.ID, urgencyLazy)
	}
}

// sendQuery sends a pre-vote that belongs to no campaign.
func (r *replica) sendQuery(to base.ReplicaID, u urgency) {
	last := r.group.GetLastID()
	r.partition.sendShardMessage(r.shard, &raft.Message{
		Type: raft.MessagePreVote, From: r.group.GetID(), To: to, Term: r.group.GetTerm(), Index: last.Index, LogTerm: last.Term,
	}, u)
}
