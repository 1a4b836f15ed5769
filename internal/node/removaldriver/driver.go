package removaldriver

import (
	"errors"
	"math"
	"slices"
	"sort"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/storage/kv"
)

const (
	// maxPlannerCount bounds the memory. Each planner has the keys of two epochs, and a window of request IDs.
	maxPlannerCount = env.RemovalQueueCount
	// retryTickCount is the pause after a step that could not be planned.
	retryTickCount = 4
	// maxShortRequestCount is the number of request IDs above which a shard is busy, so that its removal may be long.
	maxShortRequestCount = 1 << 14
	// minLaneCount lets long removals proceed beside the lane of the short ones.
	minLaneCount = 2
)

// Host is the node of a Driver.
type Host interface {
	// SubmitTask runs work on queue, and then finish on the Driver's goroutine. An error stops the node instead.
	SubmitTask(queue env.Queue, work func() error, finish func())
	// IsReleased reports whether nobody needs the data of release.
	IsReleased(release Release) bool
}

// Leadership is a replica during one term in which it leads.
type Leadership interface {
	HasEnded() bool
	// ProposeCommand returns the index of the new entry, or zero if the leader can append none now.
	ProposeCommand(data []byte) base.LogIndex
	MarkDamaged()
}

// Driver serves the shards that one node leads.
type Driver struct {
	host     Host
	store    *kv.Store
	stepSize int
	// long and short wait for a lane, deferred for one of the planners, and blocked for a tick.
	// long is sorted by descending priority, so that the longest removals start first.
	long, short, deferred, blocked []*Shard
	// admitted may keep their planner between tasks.
	admitted []*Shard
	// isLaneBusy has an element for each queue from env.QueueRemoval on. The first half prefers short removals, and the
	// first lane takes no other.
	isLaneBusy []bool
	tickCount  int
	releases   releaseQueue
}

// Shard is the state of a Driver for one Leadership. The methods accept nil, which has no removal.
type Shard struct {
	id         base.ShardID
	leadership Leadership
	isLocked   bool
	// isQueued is set while the shard is in a queue of the Driver or in a task.
	isQueued bool
	// priority is set while the shard is in Driver.long.
	priority int
	// The next step is planned once awaitedIndex is applied. That precedes lastStepIndex, so planning overlaps a commit.
	awaitedIndex, lastStepIndex base.LogIndex
	plan                        stepPlan
}

// IsLocked reports whether the shard may have a running removal, and so must refuse all requests.
func (s *Shard) IsLocked() bool { return s != nil && s.isLocked }

// NewDriver returns a Driver whose steps have the maxSize stepSize in kv.RemovalPlanner.PlanStep. It plans on up to workerCount queues.
func NewDriver(host Host, store *kv.Store, stepSize, workerCount int) *Driver {
	return &Driver{host: host, store: store, stepSize: stepSize, isLaneBusy: make([]bool, min(max(workerCount, minLaneCount), env.RemovalQueueCount))}
}

// WatchShard starts a leadership whose log ends at lastIndex. mayStartRemoval says that an unapplied entry may start one.
// The result is nil for a shard without a removal or stored writes.
func (d *Driver) WatchShard(id base.ShardID, leadership Leadership, lastIndex base.LogIndex, mayStartRemoval bool) *Shard {
	state, _ := d.store.GetRemovalState(id)
	isLocked := mayStartRemoval || state.IsRunning()
	if !isLocked && len(state.ListSets()) == 0 {
		return nil
	}
	s := &Shard{id: id, leadership: leadership, isLocked: isLocked, awaitedIndex: lastIndex}
	if !isLocked {
		d.releases.addSets(leadership, state.ListSets())
	}
	return s
}

// AdvanceShard must follow each application of entries to a locked shard.
func (d *Driver) AdvanceShard(s *Shard) {
	if !s.IsLocked() || s.isQueued {
		return
	}
	if s.leadership.HasEnded() {
		d.closePlanner(s)
		return
	}
	if s.plan.data != nil && !s.proposeStep() {
		s.isQueued, d.blocked = true, append(d.blocked, s)
		return
	}
	switch state, appliedIndex := d.store.GetRemovalState(s.id); {
	case appliedIndex < s.awaitedIndex:
	case state.IsRunning():
		d.queueShard(s)
	default:
		s.isLocked = false
		d.closePlanner(s)
		d.releases.addSets(s.leadership, state.ListSets())
	}
}

// queueShard makes s wait for a lane.
func (d *Driver) queueShard(s *Shard) {
	s.isQueued, s.priority = true, math.MaxInt
	if !slices.Contains(d.admitted, s) {
		s.priority = d.store.CountRequests(s.id)
	}
	if s.priority <= maxShortRequestCount {
		d.short = append(d.short, s)
		return
	}
	index := sort.Search(len(d.long), func(index int) bool { return d.long[index].priority < s.priority })
	d.long = slices.Insert(d.long, index, s)
}

func (s *Shard) proposeStep() (isProposed bool) {
	index := s.leadership.ProposeCommand(s.plan.data)
	if index == 0 {
		return false
	}
	s.awaitedIndex, s.lastStepIndex, s.plan.data = s.lastStepIndex, index, nil
	if s.plan.planner == nil {
		s.awaitedIndex = index
	}
	return true
}

// closePlanner passes the admission of s, if it has one, to the next deferred shard.
func (d *Driver) closePlanner(s *Shard) {
	if planner := s.plan.planner; planner != nil {
		s.plan.planner = nil
		d.host.SubmitTask(env.QueueRemoval, planner.Close, func() {})
	}
	d.admitted = slices.DeleteFunc(d.admitted, func(other *Shard) bool { return other == s })
	for ; len(d.deferred) > 0 && len(d.admitted) < maxPlannerCount; d.deferred = d.deferred[1:] {
		d.admitted = append(d.admitted, d.deferred[0])
		d.queueShard(d.deferred[0])
	}
}

// SubmitPlanning starts the tasks that are due. It runs in each iteration of the event loop.
func (d *Driver) SubmitPlanning() {
	for lane := range d.isLaneBusy {
		if lane < len(d.isLaneBusy)/2 {
			d.submitLane(lane, &d.short)
		}
		if lane > 0 {
			d.submitLane(lane, &d.long)
		}
		d.submitLane(lane, &d.short)
	}
}

func (d *Driver) submitLane(lane int, waiting *[]*Shard) {
	if len(*waiting) == 0 || d.isLaneBusy[lane] {
		return
	}
	count := min(len(*waiting)/len(d.isLaneBusy), d.stepSize/minStepSize) + 1
	if waiting == &d.long { // Each of those may fill a task.
		count = 1
	}
	shards, plannedCount := slices.Clone((*waiting)[:count]), 0
	d.isLaneBusy[lane], *waiting = true, (*waiting)[count:]
	d.host.SubmitTask(env.QueueRemoval+env.Queue(lane), func() (err error) {
		plannedCount, err = planSteps(d.store, shards, d.stepSize)
		return err
	}, func() {
		d.isLaneBusy[lane], *waiting = false, slices.Insert(*waiting, 0, shards[plannedCount:]...)
		for _, s := range shards[:plannedCount] {
			d.finishPlanning(s)
		}
	})
}

func (d *Driver) finishPlanning(s *Shard) {
	switch {
	case s.plan.failure != nil:
		if !errors.Is(s.plan.failure, kv.ErrRemovalNotReady) && !s.leadership.HasEnded() {
			s.leadership.MarkDamaged()
		}
		d.closePlanner(s)
		d.blocked = append(d.blocked, s)
		return
	case s.plan.planner == nil:
		d.closePlanner(s)
	case slices.Contains(d.admitted, s):
	case len(d.admitted) < maxPlannerCount:
		d.admitted = append(d.admitted, s)
	default:
		s.plan.data = nil
		d.closePlanner(s)
		d.deferred = append(d.deferred, s)
		return
	}
	s.isQueued = false
	d.AdvanceShard(s)
}

// RunTick repeats what has failed, and appends the releases that are due. It runs once per timing.TickInterval.
func (d *Driver) RunTick() {
	d.tickCount++
	blocked := d.blocked
	d.blocked = nil
	for _, s := range blocked {
		if s.plan.failure != nil && d.tickCount%retryTickCount != 0 {
			d.blocked = append(d.blocked, s)
			continue
		}
		s.isQueued = false
		d.AdvanceShard(s)
	}
	for _, s := range slices.Clone(d.admitted) { // A leadership ends without a call.
		d.AdvanceShard(s)
	}
	d.releases.proposeReleases(d.host)
}
