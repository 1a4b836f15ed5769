package keyexpiry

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

const (
	// A pass takes minExpiryPassTickCount ticks. It slows down to at most maxExpiryPassTickCount if more than
	// minExpiryStepsPerTick shards have due keys, so that each command removes more keys.
	minExpiryPassTickCount = int(time.Second / timing.TickInterval)
	maxExpiryPassTickCount = 10 * minExpiryPassTickCount
	minExpiryStepsPerTick  = 5

	// A step removes up to twice the keys that have got a deadline since the last pass, so that it outruns any load. It
	// also gets minExpiryStepKeyCount keys. The shards that reach this limit share a credit that grows with each tick.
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

// Host is the partition of a Driver.
type Host interface {
	// CountShards returns one more than the highest shard of which the node has had a replica, and the number of led shards.
	CountShards() (shardCount, leaderCount int)
	// FindReplica returns nil if the node has no replica of shard.
	FindReplica(shard base.ShardID) Replica
	GetSettings() *topology.Settings
	GetInstant() env.Instant
	// GetMonotonicReading returns a command.Stamp.Monotonic.
	GetMonotonicReading() int64
	// ReadProposalStamp must precede a group of proposals.
	ReadProposalStamp() command.Stamp
}

// Replica is one replica of a Host.
type Replica interface {
	GetShard() base.ShardID
	GetGroup() *raft.Group
	// GetLeadership returns nil unless the replica leads. Each term has its own value.
	GetLeadership() *Leadership
	CanProposeExpiration() bool
	// ProposeCommand appends data, and schedules its replication.
	ProposeCommand(data []byte) (base.LogIndex, error)
	// QueueForLockedKey does nothing unless a transaction across shards has key. It then delays newer ones, and calls propose
	// once the key is free, unless an earlier call for key still waits.
	QueueForLockedKey(key []byte, propose func())
	// AddApplyBarrier runs work on the replica's apply queue, and then finish on the partition's thread.
	AddApplyBarrier(work func() error, finish func())
}

// Leadership is the state of a Driver for one term of one shard. It starts as the zero value.
type Leadership struct {
	// A step lasts while isListingDueKeys is set, and then until expirationIndex is applied.
	expirationIndex  base.LogIndex
	isListingDueKeys bool
	isClockStarted   bool
	isStampQueued    bool
	isBacklogQueued  bool
}

// Driver paces the expiry steps of a node.
type Driver struct {
	host  Host
	store *kv.Store
	// lastShard is the position of the pass.
	lastShard   int
	credit      int
	pausedUntil env.Instant
	// unpaidStepCount counts the steps that found due keys, less the budget of each tick. The pass waits until it is zero.
	// A step that finds none has only renewed an outdated earliest deadline, and is free.
	unpaidStepCount int
	// stampQueue has the shards that need a step without a due key, oldest first.
	stampQueue []base.ShardID
	// backlogQueue has the shards whose last step has left due keys, oldest first.
	backlogQueue []base.ShardID
}

// NewDriver returns the driver for the replicas of host, whose applied state is in store.
func NewDriver(host Host, store *kv.Store) *Driver { return &Driver{host: host, store: store} }

// PauseExpiry keeps the node from proposing the removal of expired keys for duration.
func (d *Driver) PauseExpiry(duration time.Duration) {
	d.pausedUntil = d.host.GetInstant().Add(duration)
}

// isPaused includes held writes, because a reconcile then relies on unchanged keys.
func (d *Driver) isPaused() bool {
	return d.host.GetSettings().WritesHeld || d.host.GetInstant() < d.pausedUntil
}

// RunTick advances the pass.
func (d *Driver) RunTick() {
	shardCount, leaderCount := d.host.CountShards()
	d.credit = min(d.credit+expiryCreditPerTick, maxExpiryCredit)
	if !d.store.MayNeedExpiry() { // The position still advances, or the first stamp of shard 0 would always wait for a whole pass.
		d.lastShard = (d.lastShard + (shardCount+minExpiryPassTickCount-1)/minExpiryPassTickCount) % max(shardCount, minExpiryPassTickCount)
		return
	}
	maxStepCount := max(minExpiryStepsPerTick, leaderCount/maxExpiryPassTickCount+1)
	d.unpaidStepCount = max(d.unpaidStepCount-maxStepCount, 0)
	for count := 0; d.unpaidStepCount == 0 && count*minExpiryPassTickCount < shardCount; count++ {
		// With fewer shards than ticks, the remaining ticks of the pass find no replica.
		d.lastShard = (d.lastShard + 1) % max(shardCount, minExpiryPassTickCount)
		switch r := d.host.FindReplica(base.ShardID(d.lastShard)); {
		case r == nil:
		case r.GetLeadership() == nil:
			d.store.PollExpiry(r.GetShard(), 0, d.host.GetMonotonicReading())
		default:
			d.maybeStartStep(r, false, 0)
		}
	}
	for stepCount := maxStepCount; stepCount > 0 && len(d.stampQueue) > 0; d.stampQueue = d.stampQueue[1:] {
		if r := d.host.FindReplica(d.stampQueue[0]); r != nil && r.GetLeadership() != nil {
			r.GetLeadership().isStampQueued = false
			if d.maybeStartStep(r, true, 0) {
				stepCount--
			}
		}
	}
	d.startBacklogSteps()
}

// startBacklogSteps spends the credit. Each step gets enough of it to fill a command.
func (d *Driver) startBacklogSteps() {
	for count := len(d.backlogQueue); count > 0 && d.credit >= maxExpirationKeyCount; count-- {
		r := d.host.FindReplica(d.backlogQueue[0])
		if d.backlogQueue = d.backlogQueue[1:]; r == nil || r.GetLeadership() == nil {
			continue
		}
		if r.GetLeadership().isBacklogQueued = false; isStepRunning(r) {
			d.queueBacklog(r)
		} else {
			d.maybeStartStep(r, false, max(d.credit/count, maxExpirationKeyCount))
		}
	}
}

func (d *Driver) queueBacklog(r Replica) {
	if l := r.GetLeadership(); !l.isBacklogQueued {
		l.isBacklogQueued, d.backlogQueue = true, append(d.backlogQueue, r.GetShard())
	}
}

func isStepRunning(r Replica) bool {
	l := r.GetLeadership()
	return l.isListingDueKeys || r.GetGroup().GetAppliedMeta().Index < l.expirationIndex
}

// maybeStartStep adds a shard that needs only a stamp to stampQueue, unless isStampTurn says that it has just left that queue.
// The step may remove creditCount further keys.
func (d *Driver) maybeStartStep(r Replica, isStampTurn bool, creditCount int) (isStarted bool) {
	l := r.GetLeadership()
	if isStepRunning(r) {
		return false
	}
	schedule, hasDeadline := d.store.PollExpiry(r.GetShard(), r.GetGroup().GetTerm(), d.host.GetMonotonicReading())
	remainingTime := schedule.EarliestDeadline - schedule.Now
	// A revert can bring back a value that has left the index, for the rest of its ttl. So the stamps continue.
	isRevertible := schedule.HasRevertibleDeadline && schedule.EmptyIndexTime < d.host.GetSettings().HistoryRetention.Milliseconds()
	stampInterval := remainingTime / stampIntervalDivisor
	if !hasDeadline {
		stampInterval = schedule.EmptyIndexTime / stampIntervalDivisor
	}
	stampInterval = min(max(stampInterval, minStampInterval.Milliseconds()), maxStampInterval.Milliseconds())
	if schedule.HasLostRequests {
		stampInterval = minStampInterval.Milliseconds()
	}
	needsClock := isRevertible || schedule.HasLostRequests
	needsStamp, isDue := schedule.UncountedTime >= stampInterval, remainingTime <= 0 && !d.isPaused()
	if !hasDeadline && !needsClock || !needsStamp && !isDue || !r.CanProposeExpiration() {
		return false
	}
	if !isDue && !isStampTurn {
		if !l.isStampQueued {
			l.isStampQueued, d.stampQueue = true, append(d.stampQueue, r.GetShard())
		}
		return false
	}
	freeCount := min(minExpiryStepKeyCount+2*schedule.AddedCount, maxExpiryStepKeyCount)
	l.isListingDueKeys = true
	d.credit -= creditCount
	var keys []command.DueKey
	r.AddApplyBarrier(func() (err error) {
		if keys, hasDeadline, err = d.store.ListDueKeys(r.GetShard(), schedule.Now, freeCount+creditCount); errors.Is(err, kv.ErrCorrupt) {
			return nil // The store reports the damage for a repair.
		}
		return err
	}, func() {
		if l.isListingDueKeys = false; d.isPaused() {
			keys = nil
		}
		d.credit += creditCount - max(len(keys)-freeCount, 0)
		if creditCount == 0 {
			d.unpaidStepCount += min(len(keys), 1)
		}
		if (len(keys) > 0 || (hasDeadline || needsClock) && needsStamp && isStampTurn) && r.GetLeadership() == l && r.CanProposeExpiration() {
			d.proposeExpirations(r, keys)
			d.queueLockedKeys(r, keys)
			if len(keys) == freeCount+creditCount {
				d.queueBacklog(r)
			}
		}
	})
	return true
}

// queueLockedKeys repeats the removal of each key that its command will skip. A hot counter always has an intent.
func (d *Driver) queueLockedKeys(r Replica, keys []command.DueKey) {
	if summary, _ := d.store.GetTransactionSummary(r.GetShard()); summary.IntentCount == 0 {
		return
	}
	for index := range keys {
		r.QueueForLockedKey(keys[index].Key, func() {
			if !d.isPaused() && r.CanProposeExpiration() {
				d.proposeExpirations(r, keys[index:index+1])
			}
		})
	}
}

// StartClock must precede each proposal with a stamp. Before the first one of the term, it proposes a stamp with the
// reading at which this node saw the previous stamp applied, so that the time since then counts. It changes only r, so it may run in a parallel step.
func (d *Driver) StartClock(r Replica, stamp command.Stamp) {
	l, group := r.GetLeadership(), r.GetGroup()
	if l.isClockStarted {
		return
	}
	l.isClockStarted = true
	startReading, appliedIndex := d.store.FindStartReading(r.GetShard(), stamp.Monotonic)
	hasStamp := func(entry raft.Entry) bool { return entry.Kind == raft.EntryNormal && command.HasStamp(entry.Data) }
	if startReading == 0 || appliedIndex+1 < group.GetFirstIndex() ||
		slices.ContainsFunc(group.GetEntries(appliedIndex+1, group.GetLastID().Index, math.MaxInt), hasStamp) {
		return
	}
	_, err := r.ProposeCommand(command.AppendExpiration(nil, command.Stamp{Monotonic: startReading, WallTime: stamp.WallTime}, nil))
	l.isClockStarted = err == nil // The next proposal fails likewise.
}

// proposeExpirations proposes at least one command.
func (d *Driver) proposeExpirations(r Replica, keys []command.DueKey) {
	stamp := d.host.ReadProposalStamp()
	parts := slices.Collect(slices.Chunk(keys, maxExpirationKeyCount))
	if len(parts) == 0 {
		parts = append(parts, nil)
	}
	d.StartClock(r, stamp)
	for _, part := range parts {
		index, err := r.ProposeCommand(command.AppendExpiration(nil, stamp, part))
		if err != nil {
			break
		}
		r.GetLeadership().expirationIndex = index
	}
}
