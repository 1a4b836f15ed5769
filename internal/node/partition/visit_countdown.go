package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/node/shardstatus"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// A routine leader is one whose last visit found nothing outstanding, and protected, in sync mode or with
// each member in the other site unreachable or pulling. A write that all other members acknowledge returns it to that state, so another
// visit would change at most its lag. Instead of joining the watch list, such a leader starts a countdown, and cancels it
// once the write is complete.

const (
	// countdownTickCount usually covers the lazy delays of a write's last acknowledgment.
	countdownTickCount   = 3
	maxCountdownDuration = countdownTickCount * timing.TickInterval
)

// updateRoutine ends a leader's visit, whose result is hasTimers. It reports whether the next tick must visit the leader.
func (r *replica) updateRoutine(hasTimers bool) bool {
	l := r.leadership
	l.isRoutine = r.hasRoutineStatus() && r.hasSettledPlan() && (!hasTimers || r.awaitsOnlyBusyMembers())
	r.setCountdown(false)
	if !l.isRoutine || !hasTimers {
		return hasTimers
	}
	r.setCountdown(true)
	if r.group.NeedsPromptRetry() {
		r.getStripe().waitingLeaderCount += countdownTickCount - 1 // The skipped visits would have counted it.
	}
	return false
}

// awaitsOnlyBusyMembers reports whether the timers of a leader are those of writes that are late because of load: each member
// that lacks an entry is acknowledging those of other shards, and no deadline is near. A visit of every such leader in each
// tick would add to that load.
func (r *replica) awaitsOnlyBusyMembers() bool {
	p, l := r.partition, r.leadership
	if l.hasReads() || r.group.GetTransferTarget() != 0 {
		return false
	}
	for i := range l.writes {
		if l.writes[i].Deadline.Sub(p.now) <= maxCountdownDuration {
			return false
		}
	}
	lastIndex := r.group.GetLastID().Index
	return !slices.ContainsFunc(r.getMembers(), func(member raft.Member) bool {
		progress, _ := r.group.GetProgress(member.ID)
		if progress.Match == lastIndex || progress.State == raft.ProgressCatchUp || member.ID == r.group.GetID() || !r.IsReachable(member.ID) {
			return false
		}
		return progress.State == raft.ProgressProbe || p.now.Sub(p.findPeer(member.ID.GetNode()).acknowledgedAt) > maxCountdownDuration
	})
}

// absentMemberStatuses result from an unreachable or pulling member. Its return causes a visit.
const absentMemberStatuses shardstatus.Set = 1<<shardstatus.UnderReplicated | 1<<shardstatus.Unsettled | 1<<shardstatus.ThirdVoter

func (r *replica) hasRoutineStatus() bool {
	l, mode := r.leadership, r.GetStateID().GetMode()
	if mode == base.ModeSync {
		return l.status&^absentMemberStatuses == 1<<shardstatus.Serving && l.lag == shardstatus.Lag{}
	}
	return l.status.Has(shardstatus.Serving) && l.status.Has(shardstatus.Lagging) && !l.status.Has(shardstatus.Unprotected) &&
		!r.group.IsTwoSiteRuleActive() && !r.sendsToRemoteMember()
}

// sendsToRemoteMember reports whether a reachable member in the other site gets its entries from the leader.
func (r *replica) sendsToRemoteMember() bool {
	pullers := r.group.GetPullingMembers()
	for i, member := range r.getMembers() {
		if member.Site != r.partition.options.Self.Site && pullers&(1<<i) == 0 && r.IsReachable(member.ID) {
			return true
		}
	}
	return false
}

// markWriteProgress is markDirty for a new write or an acknowledgment.
func (r *replica) markWriteProgress() {
	r.needsVisit = r.needsVisit || r.leadership == nil || !r.leadership.isRoutine
	r.scheduleFlush()
}

// updateCountdown must follow each change of what a leader has outstanding.
func (r *replica) updateCountdown() {
	l := r.leadership
	if !l.isRoutine {
		return
	}
	if l.settledPullers != r.group.GetPullingMembers() {
		r.addToWatchList()
	}
	r.setCountdown(len(l.writes) > 0 || r.group.NeedsPromptRetry() || l.status != 1<<shardstatus.Serving && r.hasCopiedMember())
	if l.lag.IsLagging {
		r.setLag(shardstatus.Lag{EntryCount: r.getLagEntryCount(), IsLagging: true})
	}
}

func (r *replica) setCountdown(isRunning bool) {
	if r.leadership.hasCountdown == isRunning {
		return
	}
	r.leadership.hasCountdown = isRunning
	if countdown := &r.partition.countdowns[r.shard]; isRunning {
		*countdown = countdownTickCount
		if flag := &r.partition.mayHaveCountdown; !flag.Load() {
			flag.Store(true)
		}
		r.leadership.commitSampler.sampleCommit(r.partition.now, r.group.GetCommitIndex())
	} else {
		*countdown = 0
	}
}

// advanceCountdowns watches the leaders whose countdown expires within elapsedTickCount.
func (p *Partition) advanceCountdowns(elapsedTickCount uint8) {
	if !p.mayHaveCountdown.Load() {
		return
	}
	isAnyRunning := false
	for shard := range p.hostedShards.iterateShards {
		tickCount := p.countdowns[shard]
		if tickCount == 0 {
			continue
		}
		isAnyRunning = true
		p.countdowns[shard] -= min(tickCount, elapsedTickCount)
		if r := p.replicas[shard]; tickCount <= elapsedTickCount && r != nil && r.leadership != nil {
			r.watchAfterCountdown()
		}
	}
	p.mayHaveCountdown.Store(isAnyRunning)
}

// watchAfterCountdown lets the skipped ticks count towards timing.BlockedAfter, so that a mode switch is no later.
func (r *replica) watchAfterCountdown() {
	if l := r.leadership; len(l.writes) > 0 && l.waitingIndex == 0 {
		l.waitingIndex, l.waitingSince = l.writes[0].index, l.writes[0].AcceptedAt
	}
	r.addToWatchList()
}
