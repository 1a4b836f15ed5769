// Package env is the boundary between deterministic state machines and the outside world.
//
// A storage node and a controller are each one Machine. A Machine is single-threaded, except within
// Environment.RunParallel. It starts no goroutine, reads no clock and opens no socket, and it never depends
// on map iteration order. Package loop drives it in production and package sim drives it from a seed.
package env

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

// Instant is a reading of the process's monotonic clock. Readings are positive, so zero means unset.
type Instant time.Duration

// Never is later than every clock reading.
const Never Instant = math.MaxInt64

// Add returns the instant that is duration later.
func (i Instant) Add(duration time.Duration) Instant { return i + Instant(duration) }

// Sub returns the time from earlier to i.
func (i Instant) Sub(earlier Instant) time.Duration { return time.Duration(i - earlier) }

// Lane selects one of the connections between two processes. Lanes never queue behind each other.
type Lane uint8

const (
	// LaneControl carries heartbeats and all traffic to and between controllers.
	LaneControl Lane = iota
	// LaneForeground carries the Raft messages of shards.
	LaneForeground
	// LaneBulk carries catch-up traffic.
	LaneBulk
	// LaneCount is the number of lanes.
	LaneCount
)

// Queue names a sequence of tasks that run one at a time, in submission order.
type Queue uint8

const (
	// QueueLog writes the write-ahead log.
	QueueLog Queue = iota
	// QueueLogSegments creates and releases the segments of that log. Behind a flush, a busy log would run out of them.
	QueueLogSegments
	// QueueBulk decodes the catch-up data that a node receives.
	QueueBulk
	// QueueHistory reads snapshots across shards, and finds expired history.
	QueueHistory
	// QueueLargeCommands applies the shards that have a command with many keys.
	QueueLargeCommands
	// QueueRemovedWrites reads the stored writes of a consistent promotion for their export.
	QueueRemovedWrites
	// QueueScan is the first of the ScanQueueCount queues that run scans, and gets of large values.
	QueueScan
	// QueueGet is the first of the GetQueueCount queues that run other gets.
	QueueGet = QueueScan + ScanQueueCount
	// QueueBulkRead is the first of the BulkReadQueueCount queues that read and compress catch-up data.
	QueueBulkRead = QueueGet + GetQueueCount
	// QueueRemoval is the first of the RemovalQueueCount queues that survey and plan the removal of a consistent promotion.
	QueueRemoval = QueueBulkRead + BulkReadQueueCount
	// QueueFlush is the first of the EngineQueueCount queues that run the storage engine's background work.
	QueueFlush = QueueRemoval + RemovalQueueCount
	// QueueApply is the first of the apply queues. QueueApply + 2*i applies shards that the node leads, and the next one others.
	QueueApply = QueueFlush + EngineQueueCount
)

// EngineQueueCount is the number of kinds of background work of the storage engine.
const EngineQueueCount = 6

// ScanQueueCount is the number of workers that a scan of many shards uses.
const ScanQueueCount = 4

// GetQueueCount is the number of gets that can wait for the disk at the same time.
const GetQueueCount = 4

// BulkReadQueueCount is the number of catch-up requests that can wait for the disk at the same time.
const BulkReadQueueCount = 2

// RemovalQueueCount is the highest number of shards whose removed writes a node reads at the same time.
const RemovalQueueCount = 8

// Task is blocking work that a Machine delegates.
type Task interface {
	// Run executes concurrently with the Machine, so it must not touch the Machine's state.
	Run()
	// Finish executes on the Machine's thread after Run, in submission order within a Queue.
	Finish()
}

// InlineTask is a Task that seldom waits for the disk, and can be shorter than waking a worker. The Machine submits it
// to a Queue without unfinished tasks, and adds no other until it has finished.
type InlineTask interface {
	Task
	// IsSmall reports whether the driver may call RunInline instead of Run.
	IsSmall() bool
	// RunInline is Run, except that it starts on the Machine's thread, between two inputs. It calls beforeWait before
	// anything that may wait for the disk or take long. That call returns on another thread.
	RunInline(beforeWait func())
}

// Environment is everything that a Machine may use. Its methods never wait for I/O.
type Environment interface {
	// GetInstant reads the monotonic clock.
	GetInstant() Instant
	// GetWallTime reads the wall clock, which may jump in either direction.
	GetWallTime() time.Time
	// GetProcessorTime returns the CPU time that all threads of the process have used.
	GetProcessorTime() time.Duration
	// GetRandom returns the Machine's only source of randomness.
	GetRandom() *rand.Rand
	// SetPeer makes a process addressable, or updates its addresses.
	SetPeer(node topology.Node)
	// SendFrame copies frame and sends it. A frame may be lost or delayed. Frames of one lane arrive
	// in order, except around a reconnection.
	SendFrame(to base.NodeID, lane Lane, frame []byte)
	// SubmitTask appends task to queue. The Machine bounds the number of its outstanding tasks.
	SubmitTask(queue Queue, task Task)
	// ChooseParallelism returns the number of parts, at least 1, into which to divide inputCount small inputs.
	ChooseParallelism(inputCount int) int
	// RunParallel calls work for each index below count, in any order or concurrently, and returns after the last call.
	// No call may change what another one uses, or use the Environment, so the result is deterministic.
	RunParallel(count int, work func(index int))
	// Stop ends the Machine with cause. No frame is sent after it, and no further input is delivered.
	Stop(cause error)
}

// Machine is a deterministic state machine.
type Machine interface {
	// ReceiveFrame delivers one frame. The Machine may retain frame; nothing else modifies it.
	ReceiveFrame(lane Lane, frame []byte)
	// Advance fires expired timers and flushes batched output. The driver calls it after every group
	// of inputs (frames, finished tasks, direct method calls), and no later than the returned instant.
	Advance() Instant
}

// RefusalReceiver is a Machine that detects a crashed process sooner than by its silence.
type RefusalReceiver interface {
	// ReceiveRefusal reports that the host of a process refused or reset a new connection. It is only a hint.
	ReceiveRefusal(from base.NodeID)
}

// RoundScheduler is a Machine that sends its clients' writes in rounds, so the driver need not deliver them sooner.
type RoundScheduler interface {
	// GetNextRound returns when a write that arrives now would be sent.
	GetNextRound() Instant
}

// BusyPoller is a Machine whose driver may poll for the next input, instead of sleeping.
type BusyPoller interface {
	// ShouldBusyPoll reports whether inputs that clients wait for are frequent enough to be worth a whole processor.
	ShouldBusyPoll() bool
}

// ProcessorSharer is an Environment whose tasks compete with the Machine for processors.
type ProcessorSharer interface {
	// YieldProcessor lets the other threads that wait for the caller's processor run, until none is left or timeout has passed.
	// It returns the duration of that pause, which can exceed timeout. It is for Task.Run, whose caller must hold no lock.
	YieldProcessor(timeout time.Duration) time.Duration
}

// ResourceUsage is a reading of the operating system's counters. Only differences between readings are meaningful.
type ResourceUsage struct {
	At Instant
	// ProcessorLimit is the number of processors that the process may use at once. A quota can make it a fraction.
	ProcessorLimit float64
	// IdleTime is that of the processors that may run the process. It excludes the time that a hypervisor has withheld.
	IdleTime time.Duration
	// MeanStealTime is that withheld time, as the mean of those processors.
	MeanStealTime time.Duration
	// OwnTime is the processor time of the process.
	OwnTime time.Duration
	// DiskReadSize counts the bytes that the process has read from devices, as opposed to the page cache.
	DiskReadSize int64
}

// ResourceMeter is an Environment that knows the load of its machine.
type ResourceMeter interface {
	// ReadResourceUsage is for Task.Run.
	ReadResourceUsage() (ResourceUsage, error)
}

// SubmitFunc submits a task that consists of two functions.
func SubmitFunc(environment Environment, queue Queue, run, finish func()) {
	environment.SubmitTask(queue, &funcTask{run: run, finish: finish})
}

type funcTask struct{ run, finish func() }

func (t *funcTask) Run()    { t.run() }
func (t *funcTask) Finish() { t.finish() }
