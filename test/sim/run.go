package sim

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/engine"
)

const (
	never = time.Duration(math.MaxInt64)
	// maxInputDelay is how long Advance may follow an input, so that it sometimes follows several.
	maxInputDelay = 60 * time.Microsecond
	// maxSpinCount bounds consecutive results of Advance that are already due.
	maxSpinCount = 1000
	// hangPollInterval is how often a hung task checks whether it may continue.
	hangPollInterval = 20 * time.Millisecond
	QueueCount       = env.QueueApply + 4
)

// diskQueues have the tasks that write files.
var diskQueues = []env.Queue{
	env.QueueLog, env.QueueLogSegments, env.QueueFlush,
	env.QueueFlush + env.Queue(engine.WorkMerge), env.QueueFlush + env.Queue(engine.WorkLongMerge),
	env.QueueFlush + env.Queue(engine.WorkClean), env.QueueFlush + env.Queue(engine.WorkRemove),
}

// StartTime is the true wall time at which every simulation starts.
var StartTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// run is one execution of a Process. It implements env.Environment.
type run struct {
	process *Process
	cluster *Cluster
	machine env.Machine
	parallelScheduler
	peers [maxProcessCount + 1]peerRoute
	// clockOffset makes the monotonic clocks of different runs unrelated.
	clockOffset time.Duration
	advanceAt   time.Duration
	spinCount   int
	isStopped   bool
	startedAt   time.Duration

	IsPaused       bool
	pausedAt       time.Duration
	pausedDuration time.Duration
	deferred       []func()

	// Queues[q][0] is the task in progress; hasRun[q] is set between its Run and its Finish.
	Queues [QueueCount][]env.Task
	hasRun [QueueCount]bool
	shards []shardObservation
	// intactCommitIndexes has the commit index of each undamaged replica after the previous input.
	intactCommitIndexes []base.LogIndex
	// inheritedLeaseTime identifies the lease that a storage node found on its disk.
	inheritedLeaseTime time.Time
}

func newRun(p *Process) *run {
	c := p.Cluster
	return &run{
		process: p, cluster: c, startedAt: c.now, advanceAt: never, shards: make([]shardObservation, c.Options.ShardCount),
		clockOffset:       DrawItem(c, []time.Duration{time.Nanosecond, time.Second, time.Hour}) - c.now,
		parallelScheduler: makeParallelScheduler(p), intactCommitIndexes: make([]base.LogIndex, c.Options.ShardCount),
	}
}

func (r *run) GetInstant() env.Instant { return env.Instant(r.cluster.now + r.clockOffset) }
func (r *run) GetWallTime() time.Time  { return StartTime.Add(r.cluster.now + r.process.WallOffset) }

// GetProcessorTime models a process that uses one processor unless it is paused.
func (r *run) GetProcessorTime() time.Duration { return r.cluster.now - r.startedAt - r.pausedDuration }

func (r *run) GetRandom() *rand.Rand {
	r.assertSerial()
	return r.process.random
}

func (r *run) SendFrame(to base.NodeID, lane env.Lane, frame []byte) {
	r.assertSerial()
	if !r.isStopped && r.connectTo(r.cluster.GetProcess(to)) {
		r.cluster.Network.sendFrame(r.process, r.cluster.GetProcess(to), lane, slices.Clone(frame))
	}
}

func (r *run) Stop(cause error) {
	if r.isStopped {
		return
	}
	r.isStopped = true
	r.cluster.Schedule(0, func() {
		if r.process.Run == r {
			r.process.handleStop(cause)
		}
	})
}

// execute runs action now, or after a pause.
func (r *run) execute(action func()) {
	if r.IsPaused {
		r.deferred = append(r.deferred, action)
	} else if !r.isStopped {
		action()
	}
}

// resume runs the timer either before or after the inputs that arrived during the pause.
func (r *run) resume() {
	r.IsPaused, r.pausedDuration = false, r.pausedDuration+r.cluster.now-r.pausedAt
	deferred := r.deferred
	r.deferred = nil
	if r.cluster.DrawChance(0.5) {
		r.execute(r.advance)
	}
	for _, action := range deferred {
		r.execute(action)
	}
	r.advanceAt = never
	r.scheduleAdvance(r.cluster.now)
}

func (r *run) deliverInput(input func()) {
	r.execute(func() {
		input()
		r.cluster.checkCommits(r)
		r.scheduleAdvance(r.cluster.now + r.cluster.DrawDuration(0, maxInputDelay))
	})
}

func (r *run) scheduleAdvance(at time.Duration) {
	if at >= r.advanceAt {
		return
	}
	r.advanceAt = at
	r.cluster.Schedule(at-r.cluster.now, func() {
		if r.advanceAt == at && !r.IsPaused && !r.isStopped {
			r.advance()
		}
	})
}

func (r *run) advance() {
	r.advanceAt = never
	deadline := r.machine.Advance()
	r.cluster.checkCommits(r)
	if deadline > r.GetInstant() {
		r.spinCount = 0
	} else if r.spinCount++; r.spinCount > maxSpinCount {
		r.cluster.Failf("%s: Advance returned a past deadline %d times in a row", r.process, r.spinCount)
	}
	if deadline != env.Never {
		r.scheduleAdvance(r.cluster.now + max(deadline.Sub(r.GetInstant()), 0) + r.cluster.DrawDuration(time.Microsecond, maxInputDelay))
	}
}

func (r *run) SubmitTask(queue env.Queue, task env.Task) {
	r.assertSerial()
	if r.Queues[queue] = append(r.Queues[queue], task); len(r.Queues[queue]) == 1 {
		r.startTask(queue)
	}
}

// drawTaskDelay returns half of the duration of a task.
func (r *run) drawTaskDelay(queue env.Queue) time.Duration {
	limit := 500 * time.Microsecond
	if queue == env.QueueLogSegments || queue == env.QueueFlush || r.cluster.DrawChance(0.02) {
		limit *= 20
	}
	return r.cluster.DrawDuration(10*time.Microsecond, limit) + r.process.DiskLatency/2
}

// scheduleTaskStep runs step after a delay, once the queue is not hung.
func (r *run) scheduleTaskStep(queue env.Queue, delay time.Duration, step func()) {
	r.cluster.Schedule(delay, func() {
		if r.process.HungQueues[queue] && !r.isStopped {
			r.scheduleTaskStep(queue, hangPollInterval, step)
		} else {
			step()
		}
	})
}

func (r *run) startTask(queue env.Queue) {
	finish := func() {
		task := r.Queues[queue][0]
		r.Queues[queue], r.hasRun[queue] = r.Queues[queue][1:], false
		if len(r.Queues[queue]) > 0 {
			r.startTask(queue)
		}
		task.Finish()
	}
	r.scheduleTaskStep(queue, r.drawTaskDelay(queue), func() {
		r.execute(func() {
			r.process.RunningQueue = queue
			r.Queues[queue][0].Run()
			r.hasRun[queue] = true
			r.process.isImageStale = r.process.isImageStale || slices.Contains(diskQueues, queue)
			r.scheduleTaskStep(queue, r.drawTaskDelay(queue), func() { r.deliverInput(finish) })
		})
	})
}

// interruptTasks runs the waiting disk tasks up to a random file operation, as a crash in their middle would.
func (r *run) interruptTasks() {
	for _, queue := range diskQueues {
		if len(r.Queues[queue]) > 0 && !r.hasRun[queue] && !r.isStopped {
			r.cluster.Counts["interrupted write"]++
			r.process.failOperations(r.cluster.Random.IntN(1+4*min(int(queue), 1)), func(operation disk.Operation) bool {
				return queue != env.QueueLog || operation == disk.OperationSync
			})
			r.Queues[queue][0].Run()
		}
	}
}
