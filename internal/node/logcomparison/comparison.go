package logcomparison

import (
	"cmp"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// TermGap exceeds the number of elections that a replica can take part in between two witnesses of the controllers.
const TermGap = 1024

// Comparison is the state of one replica.
type Comparison struct {
	host  Host
	group *raft.Group
	site  base.SiteID
	disk  *DiskVerification

	// startTerm is the term on the disk. mayHaveLed is set if the replica voted for itself in it.
	startTerm  base.Term
	mayHaveLed bool
	// isCreated is set if the replica starts empty. A rollback may have erased an earlier one with the
	// same ID, which no verification of the remaining replicas rules out.
	isCreated bool
	// IsProofSaved belongs to the host, which sets it once it has stored the result of IsProvenNew.
	IsProofSaved bool
	// hasSkippedTerms is set once the replica's term is above any that it can have forgotten.
	hasSkippedTerms bool
	// skipBase is the term from which it last skipped. The terms of consideredSenders have entered that skip.
	skipBase          base.Term
	consideredSenders []base.ReplicaID
	// queriedLeader leads queriedTerm, and was asked for its members. The leader of checkedTerm has answered.
	queriedLeader            base.ReplicaID
	queriedTerm, checkedTerm base.Term
	// hasLeaderMembers is set if that answer named the members. A leader that has stepped down names none.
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

// Start returns the comparison of group, a replica in site. isCreated is set if it replaces no earlier state of its ID.
// The host keeps disk current.
func Start(host Host, group *raft.Group, site base.SiteID, disk *DiskVerification, isCreated bool) *Comparison {
	state := group.GetHardState()
	return &Comparison{
		host: host, group: group, site: site, disk: disk,
		startTerm: state.Term, mayHaveLed: state.Vote == group.GetID(), isCreated: isCreated,
	}
}

// IsProvenNew reports whether a leader has named its members to an empty replica, unless that made it a voter of which a
// witness is missing. c may be nil.
func (c *Comparison) IsProvenNew() bool {
	return c != nil && c.isCreated && c.checkedTerm != 0 && !c.hasSkippedTerms
}

// VisitCandidateMembers calls visitNode for the members that candidates have named.
func (c *Comparison) VisitCandidateMembers(visitNode func(base.NodeID)) {
	for _, known := range c.candidates {
		for _, member := range known.config.Members {
			visitNode(member.ID.GetNode())
		}
	}
}

// CheckMessage reports whether the group may process message. The sender repeats a message that is dropped.
func (c *Comparison) CheckMessage(message *raft.Message) bool {
	if c.IsExempt(message.Term) {
		return true
	}
	if !c.disk.IsVerified {
		c.host.SkipForgottenEpochs()
	}
	sender := candidate{message.From, message.GetEntryID(), cmp.Or(message.Config, c.group.MergeRecentConfigs())}
	// If the leader has named no members, only its entries reveal those that the disk has forgotten.
	if message.Term != c.checkedTerm || !c.hasLeaderMembers && !c.disk.IsVerified {
		c.skipForgottenTerms(message, sender.config)
	}
	switch message.Type {
	case raft.MessagePreVoteResponse:
		c.recordAnswer(message)
		if message.From == c.queriedLeader && message.Term == c.queriedTerm {
			c.checkedTerm, c.hasLeaderMembers = message.Term, message.Config != nil
		}
		return message.Reject || len(c.listAwaited(candidate{message.To, sender.last, c.group.MergeRecentConfigs()})) == 0
	case raft.MessagePreVote, raft.MessageVote:
		c.recordAnswer(message)
		return c.checkVoteRequest(message, sender)
	default:
		return !message.Type.IsFromLeader() || c.checkLeaderMessage(message)
	}
}

// checkLeaderMessage reports whether the replica may follow the sender of message. Otherwise it asks for the sender's
// members. The leader answers a pre-vote with those, and then probes the replica again.
func (c *Comparison) checkLeaderMessage(message *raft.Message) bool {
	if c.hasSkippedTerms || message.Term == c.checkedTerm || message.Term < c.group.GetTerm() {
		return true
	}
	c.queriedLeader, c.queriedTerm = message.From, message.Term
	c.host.SendQuery(c.makeQuery(message.From), true)
	return false
}

func (c *Comparison) checkVoteRequest(request *raft.Message, sender candidate) bool {
	// The group rejects an old term and a shorter log by itself.
	if request.Term < c.group.GetTerm() || sender.last.IsBehind(c.group.GetLastID()) {
		return true
	}
	if request.Config != nil {
		c.recordCandidate(sender)
	}
	if len(c.listAwaited(sender)) == 0 {
		return true
	}
	if request.Type == raft.MessagePreVote { // The sender may be comparing too, and needs an answer.
		c.group.RejectPreVote(request)
	}
	for _, member := range sender.config.Members {
		// A query names no members, and is itself an answer, so queries cause no endless exchange.
		if !c.hasAnswer(member.ID) && (request.Config != nil || !c.group.CanCampaign()) {
			c.queryMember(member)
		}
	}
	return false
}

// recordCandidate makes the members of sender neighbors, so that they can be queried.
func (c *Comparison) recordCandidate(sender candidate) {
	c.candidates = append(slices.DeleteFunc(c.candidates, func(known candidate) bool { return known.id == sender.id }), sender)
	c.host.InvalidateNeighbors()
}

// IsExempt reports whether the disk is verified, or a forced recovery has chosen the shard's log
// since the start. The report of that recovery names the disks that it relies on.
func (c *Comparison) IsExempt(term base.Term) bool {
	return c.disk.IsVerified && !c.isCreated || term.GetRecoveryNumber() > c.startTerm.GetRecoveryNumber()
}

// skipForgottenTerms raises the term if the witness of a member of config is missing. That deposes the leader, if
// there is one. A leader of the new term is elected after this process started, so following it is safe.
func (c *Comparison) skipForgottenTerms(message *raft.Message, config *raft.Config) {
	self := config.FindMember(c.group.GetID())
	if c.hasSkippedTerms && !c.mayRevealForgottenSkip(message) {
		return
	}
	if c.isCreated && (self == nil || self.IsLearner()) { // A member that is really new starts as a learner.
		return
	}
	if slices.ContainsFunc(config.Members, func(member raft.Member) bool { return !c.isWitnessChecked(member.ID) }) {
		c.hasSkippedTerms, c.skipBase = true, max(message.Term, c.group.GetTerm())
		c.consideredSenders = append(c.consideredSenders, message.From)
		c.host.SkipForgottenEpochs() // The disk of an erased replica may count as verified.
		c.group.SkipToTerm(c.skipBase + TermGap)
		c.host.MarkDirty()
	}
}

// mayRevealForgottenSkip reports whether message is the first of its sender, and has a term that the last skip did not start
// from. Another replica may have skipped to that term, and the elections after it may be forgotten too. A vote ends this
// check, because the answers of the voters precede it.
func (c *Comparison) mayRevealForgottenSkip(message *raft.Message) bool {
	if slices.Contains(c.consideredSenders, message.From) {
		return false
	}
	c.consideredSenders = append(c.consideredSenders, message.From)
	return message.Term > c.skipBase && c.group.GetHardState().Vote == 0
}

// listAwaited returns the voters of target that may hold a committed entry which target lacks, and this disk has lost.
func (c *Comparison) listAwaited(target candidate) (awaited []raft.Member) {
	for _, member := range target.config.Members {
		if !member.IsLearner() && member.ID != c.group.GetID() && c.mayHoldLostEntry(member, target) {
			awaited = append(awaited, member)
		}
	}
	return awaited
}

func (c *Comparison) mayHoldLostEntry(voter raft.Member, target candidate) bool {
	store, last := voter.ID.GetStore(), target.last
	remote := c.host.GetPeer(voter.ID.GetNode())
	switch {
	case c.isAtMost(voter.ID, last), remote.WasDetachedAtStart, c.host.IsStoreGone(store):
		return false
	case remote.EvidenceStore == store && (!c.mayHaveLed || last.Term > c.startTerm):
		// The evidence covers all that this replica sent. It omits only a leader's acknowledgments to itself, and
		// a log with an entry of a later term has every entry that those committed.
		return false
	case c.host.IsReachable(voter.ID):
		return true // Its answer, or its own campaign, is on the way.
	default:
		return !c.disk.IsWaived && !c.isCoveredByOtherSite(voter, target)
	}
}

// isCoveredByOtherSite reports whether voter is in this site, and the other site has answered for it. In sync
// mode, two voters of one site commit nothing by themselves.
func (c *Comparison) isCoveredByOtherSite(voter raft.Member, target candidate) bool {
	if !c.disk.HasSeenSync || voter.Site != c.site {
		return false
	}
	hasAnswer := false
	for _, member := range target.config.Members {
		switch {
		case member.Site == voter.Site:
		case member.IsLearner():
			if !c.isLearnerChecked(member, target) {
				return false
			}
		case c.isAtMost(member.ID, target.last):
			hasAnswer = true
		default:
			return false
		}
	}
	return hasAnswer
}

// isWitnessChecked reports whether the member id knows of no batch that this disk lacks, or can never tell.
func (c *Comparison) isWitnessChecked(id base.ReplicaID) bool {
	store := id.GetStore()
	if store == c.group.GetID().GetStore() || c.host.IsStoreGone(store) {
		return true
	}
	remote := c.host.GetPeer(id.GetNode())
	return remote.EchoingStore == store || remote.WasDetachedAtStart || remote.EvidenceStore == store
}

// ListUnreachableAwaited returns the nodes whose absence keeps the replica from voting for the longest known log.
func (c *Comparison) ListUnreachableAwaited() (nodes []base.NodeID) {
	// A learner has answers only from candidates, whose configuration may make it a voter.
	mayBeVoter := c.group.CanCampaign() || len(c.answers) > 0
	if c.IsExempt(c.group.GetTerm()) || !mayBeVoter {
		return nil
	}
	longest := candidate{c.group.GetID(), c.group.GetLastID(), c.group.MergeRecentConfigs()}
	for _, answer := range c.answers {
		if longest.last.IsBehind(answer.last) && c.host.IsReachable(answer.from) {
			longest.id, longest.last = answer.from, answer.last
		}
	}
	for _, known := range c.candidates {
		if known.last == longest.last {
			longest = known
		}
	}
	for _, member := range c.listAwaited(longest) {
		if !c.host.IsReachable(member.ID) {
			nodes = append(nodes, member.ID.GetNode())
		}
	}
	return nodes
}

func (c *Comparison) recordAnswer(message *raft.Message) {
	answer := preVoteAnswer{from: message.From, last: message.GetEntryID(), representsSite: message.RepresentsSite}
	if answer.last.Term != 0 && !slices.Contains(c.answers, answer) { // The rejection of an old term names no entry.
		c.answers = append(c.answers, answer)
	}
}

func (c *Comparison) hasAnswer(from base.ReplicaID) bool {
	return slices.ContainsFunc(c.answers, func(answer preVoteAnswer) bool { return answer.from == from })
}

// isAtMost reports whether voter has answered with a log that is no longer than one that ends at last.
func (c *Comparison) isAtMost(voter base.ReplicaID, last raft.EntryID) bool {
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
func (c *Comparison) isLearnerChecked(learner raft.Member, target candidate) bool {
	representsLearner := func(answer preVoteAnswer) bool {
		sender := target.config.FindMember(answer.from)
		return answer.representsSite && sender != nil && sender.Site == learner.Site && !target.last.IsBehind(answer.last)
	}
	return c.isAtMost(learner.ID, target.last) || slices.ContainsFunc(c.answers, representsLearner)
}

// QueryLearners sends the pre-vote of a comparing replica to the learners, whose grants the group does not count.
func (c *Comparison) QueryLearners() {
	if c.IsExempt(c.group.GetTerm()) {
		return
	}
	for _, member := range c.group.MergeRecentConfigs().Members {
		if member.IsLearner() {
			c.queryMember(member)
		}
	}
}

// queryMember asks member for its last entry, unless no rule uses the answer.
func (c *Comparison) queryMember(member raft.Member) {
	if member.ID != c.group.GetID() && (!member.IsLearner() || member.Site != c.site) {
		c.host.SendQuery(c.makeQuery(member.ID), false)
	}
}

// makeQuery returns a pre-vote that belongs to no campaign.
func (c *Comparison) makeQuery(to base.ReplicaID) *raft.Message {
	last := c.group.GetLastID()
	return &raft.Message{
		Type: raft.MessagePreVote, From: c.group.GetID(), To: to, Term: c.group.GetTerm(), Index: last.Index, LogTerm: last.Term,
	}
}
