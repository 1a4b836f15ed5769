package partition

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// A node passes over the shards that it leads, and reads from memory whether one needs an expiry step. A step lists the
// due keys on the shard's apply queue, and then proposes expiration commands. Without a due key, its command only
// records the time that has passed, which a restarted node could not count otherwise.
//
// The pass also notes when each follower has applied the last such record. As the next leader, it counts from then.

const (
	// A pass takes minExpiryPassTickCount ticks. It slows down to at most maxExpiryPassTickCount if more than
	// minExpiryStepsPerTick shards need a step, so that each command removes more keys.
	minExpiryPassTickCount = int(time.Second / timing.TickInterval)
	maxExpiryPassTickCount = 10 * minExpiryPassTickCount
	minExpiryStepsPerTick  = 5

	// A step removes up to twice the keys that have got a deadline since the last pass, so that it outruns any load. A
	// backlog also gets minExpiryStepKeyCount keys, and a share of a credit that grows with each tick.
	minExpiryStepKeyCount = 16
	maxExpiryStepKeyCount = 1 << 17
	expiryCreditPerTick   = 500
	maxExpiryCredit       = expiryCreditPerTick * minExpiryPassTickCount
	// maxExpirationKeyCount bounds the keys of one command.
	maxExpirationKeyCount = 256

	// The time between two stamped entries is at most that until the shard's next deadline divided by stampIntervalDivisor,
	// within these bounds. Without a deadline, the time since the last one takes its role.
	// A restart of all voters delays the shard's deadlines by up to that time.
	minStampInterval     = 5 * time.Second
	maxStampInterval     = 5 * time.Minute
	stampIntervalDivisor = 4
)

// keyExpirer paces the expiry steps of a node.
type keyExpirer struct {
	partition *Partition
	// lastShard is the position of the pass.
	lastShard   int
	credit      int
	pausedUntil env.Instant
}

// PauseKeyExpiry keeps the node from proposing the removal of expired keys for duration.
func (p *Partition) PauseKeyExpiry(duration time.Duration) {
	p.keyExpiry.pausedUntil = p.now.Add(duration)
}

// isPaused includes held writes, because a reconcile then relies on unchanged keys.
func (e *keyExpirer) isPaused() bool {
	return e.partition.settings.WritesHeld || e.partition.now < e.pausedUntil
}

// getMonotonicReading returns a command.Stamp.Monotonic.
func (p *Partition) getMonotonicReading() int64 { return time.Duration(p.now).Milliseconds() + 1 }

// readProposalClocks must precede a group of proposals.
func (p *Partition) readProposalClocks() {
	wallTime := p.environment.GetWallTime()
	p.proposalTime = p.proposalClock.getTimestamp(p.now, wallTime)
	p.proposalStamp = command.Stamp{Monotonic: p.getMonotonicReading(), WallTime: wallTime.UnixMilli()}
}

// advanceExpiry runs at every tick.
func (e *keyExpirer) advanceExpiry() {
	p := e.partition
	e.credit = min(e.credit+expiryCreditPerTick, maxExpiryCredit)
	stepCount := max(minExpiryStepsPerTick, p.leaderCount/maxExpiryPassTickCount+1)
	for count := 0; stepCount > 0 && count*minExpiryPassTickCount < len(p.replicas); count++ {
		// With fewer shards than ticks, the remaining ticks of the pass find no replica.
		e.lastShard = (e.lastShard + 1) % max(len(p.replicas), minExpiryPassTickCount)
		switch r := p.findReplica(base.ShardID(e.lastShard)); {
		case r == nil:
		case r.leadership == nil:
			p.store.PollExpiry(r.shard, 0, p.getMonotonicReading())
		case r.maybeStartExpiryStep():
			stepCount--
		}
	}
}

// canProposeExpiration ignores overload and full disks, which expiry relieves. It is false while the two-site rule blocks
// every commit under the manual policy, because an uncommitted command would keep the next leader from serving reads.
// Under the automatic policy, that command starts async.
func (r *replica) canProposeExpiration() bool {
	return r.partition.checkLeader(r) == command.CodeOK && r.checkAppend() == command.CodeOK && !r.partition.isBackpressured() &&
		!r.leadership.removal.IsLocked() &&
		(r.partition.settings.AsyncPolicy != topology.AsyncManual || !r.group.IsTwoSiteRuleActive() || r.reachesRemoteMember())
}

func (r *replica) maybeStartExpiryStep() (isStarted bool) {
	p, l := r.partition, r.leadership
	if l.isListingDueKeys || r.group.GetAppliedMeta().Index < l.expirationIndex {
		return false
	}
	schedule, hasDeadline := p.store.PollExpiry(r.shard, l.term, p.getMonotonicReading())
	remainingTime := schedule.EarliestDeadline - schedule.Now
	// A revert can bring back a value that has left the index, for the rest of its ttl. So the stamps continue.
	isRevertible := schedule.HasRevertibleDeadline && schedule.EmptyIndexTime < p.settings.HistoryRetention.Milliseconds()
	stampInterval := remainingTime / stampIntervalDivisor
	if !hasDeadline {
		stampInterval = schedule.EmptyIndexTime / stampIntervalDivisor
	}
	stampInterval = min(max(stampInterval, minStampInterval.Milliseconds()), maxStampInterval.Milliseconds())
	if schedule.HasLostRequests {
		stampInterval = minStampInterval.Milliseconds()
	}
	needsClock := isRevertible || schedule.HasLostRequests
	needsStamp, isDue := schedule.UncountedTime >= stampInterval, remainingTime <= 0 && !p.keyExpiry.isPaused()
	if !hasDeadline && !needsClock || !needsStamp && !isDue || !r.canProposeExpiration() {
		return false
	}
	freeCount, creditCount := min(minExpiryStepKeyCount+2*schedule.AddedCount, maxExpiryStepKeyCount), p.keyExpiry.credit/2
	l.isListingDueKeys = true
	p.keyExpiry.credit -= creditCount
	var keys []command.DueKey
	r.getApplyQueue().addBarrier(func() (err error) {
		if keys, hasDeadline, err = p.store.ListDueKeys(r.shard, schedule.Now, freeCount+creditCount); errors.Is(err, kv.ErrCorrupt) {
			return nil // The store reports the damage for a repair.
		}
		return err
	}, func() {
		if l.isListingDueKeys = false; p.keyExpiry.isPaused() {
			keys = nil
		}
		p.keyExpiry.credit += creditCount - max(len(keys)-freeCount, 0)
		if (len(keys) > 0 || (hasDeadline || needsClock) && needsStamp) && r.leadership == l && r.canProposeExpiration() {
			r.proposeExpirations(keys)
		}
	})
	return true
}

// startExpiryClock must precede each proposal with a stamp. Before the first one of the term, it proposes a stamp with the
// reading at which this node saw the previous stamp applied, so that the time since then counts.
func (r *replica) startExpiryClock() {
	p, l := r.partition, r.leadership
	if l.isExpiryClockStarted {
		return
	}
	l.isExpiryClockStarted = true
	startReading, appliedIndex := p.store.FindStartReading(r.shard, p.proposalStamp.Monotonic)
	hasStamp := func(entry raft.Entry) bool { return entry.Kind == raft.EntryNormal && command.HasStamp(entry.Data) }
	if startReading == 0 || appliedIndex+1 < r.group.GetFirstIndex() ||
		slices.ContainsFunc(r.group.GetEntries(appliedIndex+1, r.group.GetLastID().Index, math.MaxInt), hasStamp) {
		return
	}
	_, err := r.proposeCommand(command.AppendExpiration(nil, command.Stamp{Monotonic: startReading, WallTime: p.proposalStamp.WallTime}, nil))
	l.isExpiryClockStarted = err == nil // The next proposal fails likewise.
}

// proposeExpirations proposes at least one command.
func (r *replica) proposeExpirations(keys []command.DueKey) {
	p := r.partition
	p.readProposalClocks()
	parts := slices.Collect(slices.Chunk(keys, maxExpirationKeyCount))
	if len(parts) == 0 {
		parts = append(parts, nil)
	}
	r.startExpiryClock()
	for _, part := range parts {
		index, err := r.proposeCommand(command.AppendExpiration(nil, p.proposalStamp, part))
		if err != nil {
			break
		}
		r.leadership.expirationIndex = index
	}
	r.markDirty()
}
