// Package loop drives an env.Machine in production, and runs each of its task queues on one goroutine.
//
// One goroutine at a time runs the Machine. While the Machine is idle, that is whichever has an input for
// it, because waking another one costs more than most inputs do (journal/write-path.md). Inputs that find
// it busy wait in an inbox for the goroutine of Run.
package loop

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
)

// maxInboxSize is the number of undelivered frame bytes above which ReceiveFrame blocks.
const maxInboxSize = 32 << 20

// ErrStopped reports that the Machine no longer runs.
var ErrStopped = errors.New("the server is stopping")

// Network sends frames to other processes.
type Network interface {
	SetPeer(node topology.Node)
	SendFrame(to base.NodeID, lane env.Lane, frame []byte)
}

// input is one of a frame, a finished task, a function and a refused connection.
type input struct {
	lane      env.Lane
	frame     []byte
	task      env.Task
	function  func()
	refusedBy base.NodeID
}

// Loop implements env.Environment.
type Loop struct {
	network Network
	origin  time.Time
	random  *rand.Rand
	context context.Context
	stop    context.CancelCauseFunc

	// machineMutex is held while the Machine runs, and guards the fields below.
	machineMutex sync.Mutex
	// machine is nil outside Run.
	machine       env.Machine
	timer         *timer
	timerDeadline env.Instant
	queues        map[env.Queue]*mailbox[env.Task]

	workers sync.WaitGroup

	inbox *mailbox[input]
	// capacity signals changes of inboxSize, which capacity.L guards.
	capacity  sync.Cond
	inboxSize int
}

// New returns a Loop that ends when ctx does.
func New(ctx context.Context, network Network) *Loop {
	l := &Loop{
		network: network,
		origin:  time.Now().Add(-time.Second),
		random:  rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		queues:  map[env.Queue]*mailbox[env.Task]{},
		inbox:   newMailbox[input](),
	}
	l.capacity.L = &sync.Mutex{}
	l.context, l.stop = context.WithCancelCause(ctx)
	context.AfterFunc(l.context, func() { l.releaseCapacity(0) })
	return l
}

// Run drives machine until Stop or the end of the context, and returns the cause.
func (l *Loop) Run(machine env.Machine) error {
	timer, err := newTimer()
	if err != nil {
		l.stop(err)
		return err
	}
	defer timer.close()
	l.machineMutex.Lock()
	defer l.machineMutex.Unlock()
	l.machine, l.timer = machine, timer
	expiry := input{function: func() { l.timerDeadline = env.Never }}
	l.workers.Go(func() { timer.runUntilClosed(func() { l.submitInput(expiry) }) })
	var inputs []input
	for l.advanceMachine(); l.context.Err() == nil; l.advanceMachine() {
		l.machineMutex.Unlock()
		select {
		case <-l.inbox.ready:
		case <-l.context.Done():
		}
		l.machineMutex.Lock()
		inputs = l.inbox.takeAll(inputs)
		frameSize := 0
		for i := range inputs {
			frameSize += len(inputs[i].frame)
			l.deliverInput(&inputs[i])
		}
		l.releaseCapacity(frameSize)
	}
	l.machine = nil
	return context.Cause(l.context)
}

// runIfIdle delivers next on the calling goroutine, unless the Machine is busy or has earlier inputs.
func (l *Loop) runIfIdle(next input) (isDelivered bool) {
	if !l.machineMutex.TryLock() {
		return false
	}
	defer l.machineMutex.Unlock()
	if l.machine == nil || !l.inbox.isEmpty() {
		return false
	}
	l.deliverInput(&next)
	l.advanceMachine()
	return true
}

func (l *Loop) submitInput(next input) {
	if !l.runIfIdle(next) {
		l.inbox.put(next)
	}
}

func (l *Loop) deliverInput(next *input) {
	switch {
	case l.context.Err() != nil:
	case next.task != nil:
		next.task.Finish()
	case next.function != nil:
		next.function()
	case next.refusedBy != 0:
		if receiver, isReceiver := l.machine.(env.RefusalReceiver); isReceiver {
			receiver.ReceiveRefusal(next.refusedBy)
		}
	default:
		l.machine.ReceiveFrame(next.lane, next.frame)
	}
}

func (l *Loop) advanceMachine() {
	if l.context.Err() != nil {
		return
	}
	// A timer that fires early is harmless, so it is reset only to make it earlier.
	if deadline := l.machine.Advance(); deadline < l.timerDeadline {
		l.timerDeadline = deadline
		l.timer.setDelay(deadline.Sub(l.GetInstant()))
	}
}

func (l *Loop) releaseCapacity(size int) {
	l.capacity.L.Lock()
	l.inboxSize -= size
	l.capacity.L.Unlock()
	l.capacity.Broadcast()
}

// GetContext returns a context that ends when the Machine stops, with the same cause.
func (l *Loop) GetContext() context.Context { return l.context }

// WaitForTasks returns once no task is running. Call it after Run and before closing storage.
func (l *Loop) WaitForTasks() { l.workers.Wait() }

// ReceiveFrame delivers or queues a frame. It blocks while the inbox is full; control frames have
// twice the limit, so that data never delays them.
func (l *Loop) ReceiveFrame(lane env.Lane, frame []byte) {
	if l.runIfIdle(input{lane: lane, frame: frame}) {
		return
	}
	limit := maxInboxSize
	if lane == env.LaneControl {
		limit *= 2
	}
	l.capacity.L.Lock()
	for l.inboxSize > limit && l.context.Err() == nil {
		l.capacity.Wait()
	}
	l.inboxSize += len(frame)
	l.capacity.L.Unlock()
	if l.context.Err() == nil {
		l.inbox.put(input{lane: lane, frame: frame})
	}
}

// ReceiveRefusal queues a refused connection for a Machine that is an env.RefusalReceiver.
func (l *Loop) ReceiveRefusal(from base.NodeID) { l.inbox.put(input{refusedBy: from}) }

// Post runs function on the Machine's thread, unless the Machine stops first.
func (l *Loop) Post(function func()) { l.inbox.put(input{function: function}) }

// Submit is Post, except that it may run function before it returns. The caller must hold no lock that the
// Machine takes.
func (l *Loop) Submit(function func()) { l.submitInput(input{function: function}) }

// Call runs function on the Machine's thread and waits for it. After an error, function may still run.
func (l *Loop) Call(ctx context.Context, function func()) error {
	_, err := Await(ctx, l, func(done func(struct{})) {
		function()
		done(struct{}{})
	})
	return err
}

// Await runs start on the Machine's thread and waits until it, or later work, calls done once.
func Await[T any](ctx context.Context, l *Loop, start func(done func(T))) (result T, err error) {
	results := make(chan T, 1)
	l.Post(func() { start(func(value T) { results <- value }) })
	select {
	case result = <-results:
		return result, nil
	case <-ctx.Done():
		return result, context.Cause(ctx)
	case <-l.context.Done():
		return result, ErrStopped
	}
}

// GetInstant implements env.Environment.
func (l *Loop) GetInstant() env.Instant { return env.Instant(time.Since(l.origin)) }

// GetWallTime implements env.Environment.
func (l *Loop) GetWallTime() time.Time { return time.Now() }

// GetRandom implements env.Environment.
func (l *Loop) GetRandom() *rand.Rand { return l.random }

// SetPeer implements env.Environment.
func (l *Loop) SetPeer(node topology.Node) { l.network.SetPeer(node) }

// SendFrame implements env.Environment.
func (l *Loop) SendFrame(to base.NodeID, lane env.Lane, frame []byte) {
	if l.context.Err() == nil {
		l.network.SendFrame(to, lane, frame)
	}
}

// Stop implements env.Environment. It is safe on any goroutine.
func (l *Loop) Stop(cause error) { l.stop(cause) }

// SubmitTask implements env.Environment.
func (l *Loop) SubmitTask(queue env.Queue, task env.Task) {
	tasks := l.queues[queue]
	if tasks == nil {
		tasks = l.newTaskQueue(queue)
		l.queues[queue] = tasks
		l.workers.Go(func() { l.runQueue(tasks) })
	}
	tasks.put(task)
}

// newTaskQueue gives only the log a pollerSignal. Its tasks soon wait for the disk, whereas a long task could occupy the
// only running thread while no other polls the network.
func (l *Loop) newTaskQueue(queue env.Queue) *mailbox[env.Task] {
	tasks := newMailbox[env.Task]()
	if queue != env.QueueLog {
		return tasks
	}
	signal, err := newPollerSignal()
	if err != nil {
		l.stop(err)
		return tasks
	}
	context.AfterFunc(l.context, signal.close)
	tasks.signal = signal
	return tasks
}

func (l *Loop) runQueue(queue *mailbox[env.Task]) {
	var tasks []env.Task
	for queue.waitForItems(l.context) {
		tasks = queue.takeAll(tasks)
		for _, task := range tasks {
			if l.context.Err() != nil {
				return
			}
			task.Run()
			l.submitInput(input{task: task})
		}
	}
}
