package partition

import (
	"cmp"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/node/shardstatus"
	"github.com/puvela/twinkv/internal/protocol/membership"
	"github.com/puvela/twinkv/internal/protocol/placement"
	"github.com/puvela/twinkv/internal/storage/space"
)

// Each tick allows one step for a third voter per leadersPerThirdVoterStep leaders, and at least minThirdVoterStepCount.
// On an idle node, the two steps that all shards take together therefore last about 3.2 s at most. A loaded node allows
// at most maxLoadedStepCount, and late writes lower that to minThirdVoterStepCount.
const (
	leadersPerThirdVoterStep = 32
	minThirdVoterStepCount   = 21
	maxLoadedStepCount       = 64
)

// thirdVoterState is a leader's input to the rules of package membership for a temporary third voter.
type thirdVoterState struct {
	// unprotectedAt is when the shard last became unprotected, or zero while it is not.
	unprotectedAt env.Instant
	// hasBareMajority is set from timing.BareMajorityTimeout after unprotectedAt.
	hasBareMajority bool
	// needsHost makes the shard's possible hosts neighbors, so that their health is known.
	needsHost bool
	// isStepQueued is set while the leader waits in replicaTable.stepQueue.
	isStepQueued bool
}

// trackBareMajority follows updateStatus, and reports whether the leader must be visited again.
func (r *replica) trackBareMajority() bool {
	l, now := r.leadership, r.partition.now
	// A leader that is elected as the link fails serves only from the mode switch on, and that time counts too.
	// A third voter does not remedy a missing connection between two followers.
	isUnprotected := (l.status.Has(shardstatus.Unprotected) || !l.status.Has(shardstatus.Serving)) && !r.hasRedundantVoters()
	if !isUnprotected {
		l.unprotectedAt = 0
	} else if l.unprotectedAt == 0 {
		l.unprotectedAt = r.estimateProtectionLoss()
	}
	hasBareMajority := isUnprotected && now.Sub(l.unprotectedAt) >= timing.BareMajorityTimeout
	if hasBareMajority != l.hasBareMajority {
		l.hasBareMajority, l.settledConfig = hasBareMajority, nil
		return true
	}
	return isUnprotected && !hasBareMajority
}

// estimateProtectionLoss returns when the first voter became unreachable, and at the latest now. That may precede the
// leadership, so a handover does not restart timing.BareMajorityTimeout.
func (r *replica) estimateProtectionLoss() env.Instant {
	lostAt := r.partition.now
	for _, member := range r.getMembers() {
		remote := r.partition.findPeer(member.ID.GetNode())
		if member.Voter && !r.IsReachable(member.ID) && remote != nil && remote.EchoedAt != 0 {
			lostAt = min(lostAt, remote.EchoedAt.Add(timing.SuspectTimeout+timing.HeartbeatInterval))
		}
	}
	return lostAt
}

// getThirdVoterStepCost returns the units of stepBudget that a step with a log-only member consumes.
func (p *Partition) getThirdVoterStepCost() float64 {
	return p.getStepsPerTick() / p.getThirdVoterStepsPerTick()
}

func (p *Partition) getThirdVoterStepsPerTick() float64 {
	stepCount := float64(p.leaderCount) / leadersPerThirdVoterStep
	if p.scheduler.IsLoaded() {
		stepCount = min(stepCount, maxLoadedStepCount*p.scheduler.GetOptionalShare())
	}
	return max(stepCount, minThirdVoterStepCount)
}

// reserveThirdVoterStep is reserveStep for a step with a log-only member that is not urgent. If the budget is used up and
// no acknowledgment can change the plan, the leader is not planned again before its turn in stepQueue.
func (r *replica) reserveThirdVoterStep(view *membership.View) bool {
	p, l := r.partition, r.leadership
	if p.takeStep(p.getThirdVoterStepCost(), r.getStepLinkSize()) {
		l.isStepQueued = false
		return true
	}
	if r.settlePlan(view) && !l.isStepQueued {
		l.isStepQueued, p.stepQueue = true, append(p.stepQueue, r)
	}
	return false
}

// resumeQueuedSteps makes as many leaders of stepQueue plan again as this tick has steps for.
func (p *Partition) resumeQueuedSteps() {
	for stepCount := p.getThirdVoterStepsPerTick(); stepCount >= 1 && len(p.stepQueue) > 0; {
		r := p.stepQueue[0]
		p.stepQueue = dropFront(p.stepQueue, 1)
		if l := r.leadership; l != nil && l.isStepQueued {
			l.isStepQueued, l.settledConfig = false, nil
			r.addToWatchList()
			stepCount--
		}
	}
}

// offerHost sets view.Host if the shard needs one.
func (r *replica) offerHost(view *membership.View) {
	needsHost := membership.NeedsHost(view)
	if needsHost != r.leadership.needsHost {
		r.leadership.needsHost = needsHost
		r.invalidateNeighbors()
	}
	if needsHost {
		view.Host = r.chooseHost()
	}
}

// chooseHost returns the first host that works, or zero until it is steady. The hosts are contacted together, and
// the order in which they become steady must not decide. A degraded host is chosen only if there is no other.
func (r *replica) chooseHost() base.StoreID {
	p := r.partition
	var degradedHost base.StoreID
	for _, id := range r.listHosts() {
		store := p.topology.FindNode(id).GetStore()
		health := p.getHealth(store)
		switch {
		case !health.Has(membership.Reachable), health.Has(membership.Stopping):
		case r.group.GetConfig().FindNode(id) != nil, p.findPeer(id).Storage.SpaceLevel >= space.LevelLow:
		case health.Has(membership.Degraded | membership.Steady):
			degradedHost = cmp.Or(degradedHost, store)
		case health.Has(membership.Degraded):
		case health.Has(membership.Steady):
			return store
		default:
			return 0
		}
	}
	return degradedHost
}

func (r *replica) listHosts() []base.NodeID {
	p := r.partition
	if p.thirdVoterHosts == nil {
		p.thirdVoterHosts = placement.PlanThirdVoters(p.topology)
	}
	return p.thirdVoterHosts.ListHosts(r.getLayout())
}

func (p *Partition) isDraining(id base.NodeID) bool {
	node := p.topology.FindNode(id)
	return node != nil && node.State != topology.NodeActive
}

// IsNeededForMajority reports whether stopping now would stop a shard that can have a third voter.
func (p *Partition) IsNeededForMajority() bool {
	for r := range p.iterateReplicas {
		if p.isServing && r.detached == nil && r.group.HasReachableQuorum() && !r.group.HasQuorumWithoutSelf() && len(r.listHosts()) > 0 {
			return true
		}
	}
	return false
}
