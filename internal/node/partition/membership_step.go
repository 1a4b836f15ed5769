package partition

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/node/shardstatus"
	"github.com/puvela/twinkv/internal/protocol/budget"
	"github.com/puvela/twinkv/internal/protocol/membership"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

const (
	// maxCurrentLag is the number of committed entries that a member may lack and still count as current.
	maxCurrentLag = 1024
	// Membership steps and markers that are not urgent are paced: each tick allows one for every
	// leadersPerStep leaders, and at least minStepsPerTick.
	minStepsPerTick = 64
	leadersPerStep  = 16
	// contendedPlanInterval is the least time between two plans of a leader at one planVersion, while processors are contended.
	contendedPlanInterval = 4 * timing.TickInterval
)

// renewStepBudget starts a tick. The node's part of the link budget is that of the shards that it leads.
func (p *Partition) renewStepBudget() {
	p.stepBudget = p.getStepsPerTick()
	leaderShare := float64(p.leaderCount) / float64(max(len(p.replicas), 1))
	p.control.startTick(budget.ControlRate(p.settings.GetLinkBudget() * leaderShare))
}

func (p *Partition) getStepsPerTick() float64 {
	return float64(max(minStepsPerTick, p.leaderCount/leadersPerStep))
}

// takeStep consumes cost units of this tick's pacing budget, and linkSize bytes of the link, if both are left.
func (p *Partition) takeStep(cost float64, linkSize int) bool {
	p.assertSerial()
	p.stepBudget -= cost
	return p.stepBudget >= 0 && p.control.reserveStep(p.now, linkSize)
}

// canDeferUrgentStep reports whether a step may wait for the link although it is urgent: every voter still answers,
// and no write is waiting. A step that a pending change blocks is not deferred, so that it uses up no budget.
func (r *replica) canDeferUrgentStep(view *membership.View) bool {
	isUnreachableVoter := func(m membership.Member) bool { return m.Voter && !m.Health.Has(membership.Reachable) }
	return len(r.leadership.writes) == 0 && !r.group.HasPendingConfig() &&
		!slices.ContainsFunc(view.Members, isUnreachableVoter)
}

// hasSettledPlan reports whether the leader's last plan was empty or waits in stepQueue, and its inputs are unchanged.
func (r *replica) hasSettledPlan() bool {
	l := r.leadership
	return l.settledConfig == r.group.GetConfig() && l.settledVersion == r.partition.planVersion &&
		l.settledPullers == r.group.GetPullingMembers() && !r.hasCopiedMember()
}

// settlePlan keeps the leader from planning again, unless an acknowledgment can change view. That of a member which
// pulls its entries matters only once the pull ends.
func (r *replica) settlePlan(view *membership.View) (isSettled bool) {
	l, pullers := r.leadership, r.group.GetPullingMembers()
	for i := range view.Members {
		member := &view.Members[i]
		if pullers&(1<<i) == 0 && member.Health.Has(membership.Reachable) && (!member.IsCurrent || member.LacksConfig) {
			return false
		}
	}
	l.settledConfig, l.settledVersion, l.settledPullers = r.group.GetConfig(), r.partition.planVersion, pullers
	return true
}

// reconcileMembership takes the next step towards the layout, and reports whether one is outstanding.
func (r *replica) reconcileMembership() bool {
	p, l := r.partition, r.leadership
	if r.group.GetTransferTarget() != 0 {
		if p.now.Sub(l.transferAt) > r.getTransferTimeout() {
			r.group.AbortTransfer()
			r.markDirty()
		}
		return true
	}
	if r.hasSettledPlan() {
		return false
	}
	if r.getStripe().output != nil {
		return true // This visit has changed the plan's inputs. A plan changes shared state, so the next visit is serial.
	}
	if l.deferredVersion == p.planVersion && p.stepBudget <= 0 && len(l.writes) == 0 {
		return true // Planning for every waiting shard in every tick would delay the writes of the others.
	}
	if p.isContended() && l.plannedVersion == p.planVersion && p.now.Sub(l.plannedAt) < contendedPlanInterval {
		return true
	}
	l.deferredVersion, l.plannedVersion, l.plannedAt = 0, p.planVersion, p.now
	r.group.SetRetiredStores(p.disk.RetiredStores)
	view := r.buildView()
	r.offerHost(view)
	step := membership.PlanStep(view)
	if step.IsEmpty() && (r.group.HasUnsavedSiteCorrection() || r.hasExpiredRemoval()) {
		step.Config = r.group.GetConfig()
	}
	// Until its removal commits, a former voter can still be elected.
	isSettled := membership.IsSettled(view) && !r.group.HasPendingConfig()
	r.setStatus(shardstatus.Unsettled, !isSettled)
	r.setStatus(shardstatus.ThirdVoter, membership.HasThirdVoter(view))
	if step.IsEmpty() {
		// The choice of a host for a third voter has inputs that planVersion does not cover.
		mayNeedHost := l.needsHost || view.HasBareMajority && !l.status.Has(shardstatus.ThirdVoter)
		if (isSettled || !mayNeedHost) && !r.group.HasPendingConfig() {
			r.settlePlan(view)
		}
		return false // The step that is possible next follows a message or a change of planVersion.
	}
	if r.reserveStep(&step, view) {
		r.executeStep(&step)
	} else if !step.IsUrgent && !r.group.IsLogOnly() {
		l.deferredVersion = p.planVersion
	}
	return true
}

// getTransferTimeout allows for the late ticks of a slow node, whose own inbox delays the acknowledgment of the target.
func (r *replica) getTransferTimeout() time.Duration {
	if p := r.partition; p.isSlow && r.getMemberHealth(r.group.GetTransferTarget()).Has(membership.Stable) {
		return timing.TransferTimeout + min(p.timeoutExtension, timing.MaxTimeoutExtension)
	}
	return timing.TransferTimeout
}

// correctSites must precede the use of a configuration from the log. At cluster version 2, a switchover could record a
// third voter in the wrong site, with which one site would satisfy the two-site rule.
func (r *replica) correctSites() {
	if current := r.partition.topology; current != nil && r.group.GetConfig() != r.siteCheckedConfig {
		r.group.CorrectSites(func(member raft.Member) base.SiteID {
			if node := current.FindNode(member.ID.GetNode()); node != nil {
				return node.Site
			}
			return member.Site
		})
		r.siteCheckedConfig = r.group.GetConfig()
	}
}

// reserveStep reports whether step may run in this tick. It consumes the pacing budget that step needs.
func (r *replica) reserveStep(step *membership.Step, view *membership.View) bool {
	p, l := r.partition, r.leadership
	switch {
	case step.TransferTo != 0 && l.transferAt != 0 && p.now.Sub(l.transferAt) < 3*timing.TransferTimeout:
		return false // A transfer refuses writes, so failed ones must not follow each other directly.
	case step.IsUrgent && !r.canDeferUrgentStep(view):
		return true
	case step.IsUrgent:
		return p.control.reserveStep(p.now, r.getStepLinkSize())
	case r.group.HasPendingConfig() || !r.group.HasCommittedInTerm():
		return false
	case step.Config != nil && r.shouldDeferRemoval(step.Config):
		return false // No rejection would be final for unconfirmedRemovalDuration.
	case step.TransferTo != 0 && p.isCatchingUpLocally(step.TransferTo.GetNode()):
		return false // The writes of the shard would wait behind the backlog of the node's other shards.
	case step.TransferTo != 0 && p.isSlow && p.getPeer(step.TransferTo.GetNode()).UnshiftedEchoedAt < p.slownessChangedAt:
		return false // The target's next heartbeat may say that it has become slow too.
	case step.TransferTo != 0 && p.isSlow && p.load.IsHandingOver(p.now):
		return true // The backlog grows for as long as the node leads, and late ticks would stretch the pacing.
	case step.Config != nil && slices.ContainsFunc(step.Config.Members, func(m raft.Member) bool { return m.LogOnly }):
		return r.reserveThirdVoterStep(view)
	default:
		return p.takeStep(1, r.getStepLinkSize())
	}
}

// executeStep ignores errors: the group refuses a step while an earlier change is pending, and the next tick
// plans again.
func (r *replica) executeStep(step *membership.Step) {
	if step.Config != nil {
		r.proposeConfig(step.Config)
	} else if err := r.group.TransferLeadership(step.TransferTo); err == nil {
		r.leadership.transferAt = r.partition.now
		r.markDirty()
	}
}

// getStepLinkSize returns the bytes that a membership step sends across the link.
func (r *replica) getStepLinkSize() int {
	if !r.reachesRemoteMember() {
		return 0
	}
	return budget.MembershipStepSize
}

// isCatchingUpLocally reports whether a node of this site has just shown that it pulls a backlog.
func (p *Partition) isCatchingUpLocally(id base.NodeID) bool {
	remote := p.getPeer(id)
	return remote.site == p.options.Self.Site && remote.catchUpAt != 0 && p.now.Sub(remote.catchUpAt) < timing.FailoverInterval
}

// hasCopiedMember reports whether a member that is configured as log-only has the data by now.
func (r *replica) hasCopiedMember() bool {
	return slices.ContainsFunc(r.getMembers(), func(m raft.Member) bool { return m.LogOnly && !r.group.IsMemberLogOnly(m) })
}

// buildView describes the shard to package membership. The result is valid until the next call in its stripe.
func (r *replica) buildView() *membership.View {
	p, config := r.partition, r.group.GetConfig()
	view := &r.getStripe().view
	*view = membership.View{
		Leader: r.group.GetID(), Members: view.Members[:0], NextSerial: config.NextSerial,
		IsTwoSite: r.group.IsTwoSiteRuleActive(),
		IsAsync:   r.GetStateID().GetMode() == base.ModeAsync, HasBareMajority: r.leadership.hasBareMajority,
		IsImportedAlone: r.isImportedAlone(), HasBacklog: p.hasSlowBacklog,
	}
	for _, member := range config.Members {
		view.Members = append(view.Members, membership.Member{
			Member:           member,
			Health:           r.getMemberHealth(member.ID),
			IsCurrent:        r.isCurrent(member.ID),
			ReachesOtherSite: p.reachesOtherSite(member, config),
			LacksData:        r.group.IsMemberLogOnly(member),
			LacksConfig:      !r.group.HoldsLatestConfig(member.ID),
			IsUncommitted:    !r.group.MayPromote(member.ID),
			HasOlderTopology: p.hasOlderTopology(p.findPeer(member.ID.GetNode())),
			IsDraining:       p.isDraining(member.ID.GetNode()),
			MayBeRetired:     r.mayBeRetired(member.ID.GetStore()),
			IsRetired:        p.isStoreGone(member.ID.GetStore()),
		})
	}
	for slot, id := range r.getLayout() {
		if node := p.topology.FindNode(id); node != nil {
			view.Targets[slot] = membership.Target{Store: node.GetStore(), Site: node.Site, Health: p.getHealth(node.GetStore())}
		}
	}
	return view
}

// hasOlderTopology reports whether remote, which may be nil, has yet to announce this node's topology version.
func (p *Partition) hasOlderTopology(remote *peer) bool {
	return remote != nil && p.topology != nil && remote.TopologyVersion < p.topology.Version
}

// isCurrent reports whether a member is reachable and replicates from the leader's memory with a small lag.
func (r *replica) isCurrent(id base.ReplicaID) bool {
	if id == r.group.GetID() {
		return true
	}
	progress, _ := r.group.GetProgress(id)
	return progress.State == raft.ProgressReplicate && progress.Match+maxCurrentLag >= r.group.GetCommitIndex() &&
		r.IsReachable(id)
}

// hasCurrentRemoteVoter reports whether a voter with data in the other site is current.
func (r *replica) hasCurrentRemoteVoter() bool {
	for _, member := range r.getMembers() {
		if member.Voter && !member.LogOnly && member.Site != r.partition.options.Self.Site && r.isCurrent(member.ID) {
			return true
		}
	}
	return false
}
