package node

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/protocol/budget"
	"github.com/puvela/twinkv/internal/protocol/membership"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

const (
	// retryInterval is how often a leader probes the members that have not acknowledged.
	retryInterval = 200 * time.Millisecond
	// transferTimeout bounds the time for which a leadership transfer refuses writes.
	transferTimeout = 400 * time.Millisecond
	// quorumTimeout is how long a leader without a majority prevents its reachable voters from electing another.
	quorumTimeout = time.Second
	// maxCurrentLag is the number of committed entries that a member may lack and still count as current.
	maxCurrentLag = 1024
	// Membership steps and markers that are not urgent are paced: each tick allows one for every
	// leadersPerStep leaders, and at least minStepsPerTick.
	minStepsPerTick = 64
	leadersPerStep  = 16
)

// slowRetriesPerTick repeats raft.MessageCatchUp every 5 s on a node with 667 lagging shards.
const slowRetriesPerTick = 32

type slowRetry struct {
	replica *replica
	dueAt   env.Instant
}

// leadership is the state that a replica has while it leads one term.
type leadership struct {
	term base.Term
	requestQueues

	retriedAt    env.Instant
	transferAt   env.Instant
	quorumLostAt env.Instant
	// settledConfig and settledVersion are the inputs for which the shard last matched its layout.
	settledConfig  *raft.Config
	settledVersion uint32
	// waitingIndex is a majority index that was not committed at waitingSince.
	waitingIndex     base.LogIndex
	waitingSince     env.Instant
	recoveredStateID base.StateID
	status           statusSet
}

// visitLeader runs a leader's timers, and reports whether it still has any.
func (r *replica) visitLeader() bool {
	l, now := r.leadership, r.node.now
	// The messages of a leader with a stalled disk would keep canceling the pre-votes of its successors.
	if r.node.wasDiskStalled && r.group.HasQuorumWithoutSelf() {
		r.group.StepDown()
		r.updateLeadership()
		return true
	}
	hasRequests := r.expireRequests()
	if !r.group.NeedsPromptRetry() {
		l.retriedAt = now
		r.scheduleSlowRetry()
	} else if now.Sub(l.retriedAt) >= max(retryInterval, r.node.controlPacer.AddWaitingLeader()) {
		l.retriedAt = now
		r.group.Retry()
		r.markDirty()
	}
	isPlanning := r.reconcileMembership()
	isMarking := r.advanceMarker()
	isWaiting := r.updateStatus()
	return r.checkQuorum() || hasRequests || isPlanning || isMarking || isWaiting || r.group.NeedsPromptRetry()
}

// scheduleSlowRetry queues a leader that waits only for members that are catching up.
func (r *replica) scheduleSlowRetry() {
	if n := r.node; !r.hasSlowRetry && r.group.NeedsRetry() {
		r.hasSlowRetry = true
		n.slowRetries = append(n.slowRetries, slowRetry{replica: r, dueAt: n.now.Add(retryInterval)})
	}
}

// runSlowRetries does a fixed amount of work per tick. After an outage every shard waits for catch-up,
// and visiting them all would delay the writes of the node.
func (n *Node) runSlowRetries() {
	for count := 0; count < slowRetriesPerTick && len(n.slowRetries) > 0 && n.slowRetries[0].dueAt <= n.now; count++ {
		r := n.slowRetries[0].replica
		n.slowRetries[0], n.slowRetries, r.hasSlowRetry = slowRetry{}, n.slowRetries[1:], false
		if !r.isRemoved && !r.group.NeedsPromptRetry() && r.group.NeedsRetry() {
			r.group.Retry()
			r.markDirty()
		}
	}
}

// checkQuorum ends a leadership that cannot commit but that other voters still honor. A leader that is
// cut off from all of them keeps its term, because it blocks nobody.
func (r *replica) checkQuorum() (isPending bool) {
	l, now := r.leadership, r.node.now
	if r.group.HasReachableQuorum() {
		l.quorumLostAt = 0
		return false
	}
	if reachableCount, _ := r.rankAmongVoters(); reachableCount == 0 {
		l.quorumLostAt = 0
		return false
	}
	if l.quorumLostAt == 0 {
		l.quorumLostAt = now
	} else if now.Sub(l.quorumLostAt) > quorumTimeout {
		r.group.StepDown()
		r.updateLeadership()
	}
	return true
}

// renewStepBudget starts a tick. The node's part of the link budget is that of the shards that it leads.
func (n *Node) renewStepBudget() {
	n.stepBudget = max(minStepsPerTick, n.leaderCount/leadersPerStep)
	leaderShare := float64(n.leaderCount) / float64(max(len(n.replicas), 1))
	n.controlPacer.StartTick(n.settings.GetLinkBudget()*leaderShare, tickInterval)
}

// takeStep consumes one unit of this tick's pacing budget, and linkSize bytes of the link, if both are left.
func (n *Node) takeStep(linkSize int) bool {
	n.stepBudget--
	return n.stepBudget >= 0 && n.controlPacer.TryReserve(linkSize)
}

// canDeferUrgentStep reports whether a step may wait for the link although it is urgent: every voter still answers,
// and no write is waiting. A step that a pending change blocks is not deferred, so that it uses up no budget.
func (r *replica) canDeferUrgentStep(view *membership.View) bool {
	isUnreachableVoter := func(m membership.Member) bool { return m.Voter && !m.Health.Has(membership.Reachable) }
	return len(r.leadership.writes) == 0 && !r.group.HasPendingConfig() && !slices.ContainsFunc(view.Members, isUnreachableVoter)
}

// reconcileMembership takes the next step towards the layout, and reports whether one is outstanding.
func (r *replica) reconcileMembership() bool {
	n, l := r.node, r.leadership
	if r.group.GetTransferTarget() != 0 {
		if n.now.Sub(l.transferAt) > transferTimeout {
			r.group.AbortTransfer()
			r.markDirty()
		}
		return true
	}
	if l.settledConfig == r.group.GetConfig() && l.settledVersion == n.planVersion {
		return false
	}
	view := r.buildView()
	step := membership.PlanStep(view)
	isSettled := membership.IsSettled(view)
	r.setStatus(statusUnsettled, !isSettled)
	if step.IsEmpty() {
		if isSettled && areReachableMembersCurrent(view) {
			l.settledConfig, l.settledVersion = r.group.GetConfig(), n.planVersion
		}
		return false // The step that is possible next follows a message or a change of planVersion.
	}
	// The group refuses a step while an earlier change is pending, and the next tick plans again.
	switch {
	case step.TransferTo != 0 && l.transferAt != 0 && n.now.Sub(l.transferAt) < 3*transferTimeout:
	case !step.IsUrgent && (r.group.HasPendingConfig() || !r.group.HasCommittedInTerm() || !n.takeStep(budget.MembershipStepSize)):
	case step.IsUrgent && r.canDeferUrgentStep(view) && !n.controlPacer.TryReserve(budget.MembershipStepSize):
	case step.Config != nil:
		_ = r.group.ProposeConfig(step.Config)
		r.markDirty()
	case r.group.TransferLeadership(step.TransferTo) == nil:
		l.transferAt = n.now
		r.markDirty()
	}
	return true
}

func areReachableMembersCurrent(view *membership.View) bool {
	for i := range view.Members {
		if member := &view.Members[i]; member.Health.Has(membership.Reachable) && !member.IsCurrent {
			return false
		}
	}
	return true
}

// buildView describes the shard to package membership. The result is valid until the next call.
func (r *replica) buildView() *membership.View {
	n, config := r.node, r.group.GetConfig()
	view := &n.view
	*view = membership.View{
		Leader: r.group.GetID(), Members: view.Members[:0], NextSerial: config.NextSerial, IsTwoSite: r.group.IsTwoSiteRuleActive(),
	}
	for _, member := range config.Members {
		view.Members = append(view.Members, membership.Member{
			Member:           member,
			Health:           r.getMemberHealth(member.ID),
			IsCurrent:        r.isCurrent(member.ID),
			ReachesOtherSite: n.reachesOtherSite(member, config),
		})
	}
	for slot, id := range r.getLayout() {
		if node := n.topology.FindNode(id); node != nil {
			view.Targets[slot] = membership.Target{Store: node.GetStore(), Site: node.Site, Health: n.getHealth(node.GetStore())}
		}
	}
	return view
}

// isCurrent reports whether a member is reachable and replicates from the leader's memory with a small lag.
func (r *replica) isCurrent(id base.ReplicaID) bool {
	if id == r.group.GetID() {
		return true
	}
	progress, _ := r.group.GetProgress(id)
	return progress.State == raft.ProgressReplicate && progress.Match+maxCurrentLag >= r.group.GetCommitIndex() && r.IsReachable(id)
}

// hasCurrentRemoteVoter reports whether a voter in the other site is current.
func (r *replica) hasCurrentRemoteVoter() bool {
	for _, member := range r.getMembers() {
		if member.Voter && member.Site != r.node.options.Self.Site && r.isCurrent(member.ID) {
			return true
		}
	}
	return false
}
