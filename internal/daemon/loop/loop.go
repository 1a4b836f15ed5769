package loop

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/poller"
)

// maxInboxSize is the number of undelivered frame bytes above which WaitForCapacity blocks.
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
	poller  *poller.Poller
	origin  time.Time
	random  *rand.Rand
	context context.Context
	stop    context.CancelCauseFunc

	// machineMutex is held while the Machine runs, and guards the fields below.
	machineMutex sync.Mutex
	// machine is nil outside Run.
	machine       env.Machine
	timerDeadline env.Instant
	// roundAt is when the deferred sockets are read next.
	roundAt env.Instant
	inline  inlineState
	queues  map[env.Queue]*mailbox[env.Task]

	workers sync.WaitGroup

	inbox queue[input]
	// isInboxWatched is set while an iteration will check the inbox before it ends, so a new input needs no wake-up.
	isInboxWatched atomic.Bool
	// capacity signals changes of inboxSize, which capacity.L guards.
	capacity  sync.Cond
	inboxSize int
}

// New returns a Loop that ends when ctx does.
func New(ctx context.Context, network Network) (*Loop, error) {
	sockets, err := poller.New()
	if err != nil {
		return nil, err
	}
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // It never fails. A controller draws a secret from this generator.
	l := &Loop{
		network:       network,
		poller:        sockets,
		origin:        time.Now().Add(-time.Second),
		random:        rand.New(rand.NewChaCha8(seed)),
		timerDeadline: env.Never,
		queues:        map[env.Queue]*mailbox[env.Task]{},
	}
	l.capacity.L = &sync.Mutex{}
	l.context, l.stop = context.WithCancelCause(ctx)
	context.AfterFunc(l.context, func() {
		l.releaseCapacity(0)
		sockets.Close()
	})
	return l, nil
}

// GetPoller returns the Poller whose sockets Run serves.
func (l *Loop) GetPoller() *poller.Poller { return l.poller }

// Run drives machine until Stop or the end of the context, and returns the cause.
func (l *Loop) Run(machine env.Machine) error {
	l.setMachine(machine)
	defer l.setMachine(nil)
	var inputs []input
	l.poller.Run(func() {
		l.machineMutex.Lock()
		defer l.machineMutex.Unlock()
		for hasInputs := true; hasInputs && l.context.Err() == nil; hasInputs = l.finishIteration() || l.pollForInput() {
			l.beginIteration()
			l.readSockets()
			inputs = l.inbox.takeAll(inputs)
			frameSize := 0
			for i := range inputs {
				frameSize += len(inputs[i].frame)
				l.deliverInput(&inputs[i])
			}
			l.releaseCapacity(frameSize)
		}
	})
	return context.Cause(l.context)
}

func (l *Loop) readSockets() {
	isRoundDue := l.GetInstant() >= l.roundAt
	if isRoundDue {
		l.roundAt = env.Never
	}
	if hasTimerExpired := l.poller.ReadSockets(isRoundDue); hasTimerExpired {
		l.timerDeadline = env.Never
	}
}

func (l *Loop) setMachine(machine env.Machine) {
	l.machineMutex.Lock()
	defer l.machineMutex.Unlock()
	l.machine = machine
	l.inline.stopRunners()
}

func (l *Loop) beginIteration() {
	l.isInboxWatched.Store(true)
	l.poller.BeginIteration()
}

// finishIteration reports whether the inbox has inputs, for which the caller must cause another iteration.
func (l *Loop) finishIteration() (hasInputs bool) {
	l.advanceMachine()
	l.poller.FinishIteration()
	l.isInboxWatched.Store(false)
	return !l.inbox.isEmpty()
}

// runIfIdle delivers next on the calling goroutine, unless the Machine is busy or has earlier inputs.
func (l *Loop) runIfIdle(next input) (isDelivered bool) {
	if !l.machineMutex.TryLock() {
		return false
	}
	needsWake := false
	if isDelivered = l.machine != nil && l.inbox.isEmpty(); isDelivered {
		l.beginIteration()
		l.deliverInput(&next)
		needsWake = l.finishIteration()
	}
	l.machineMutex.Unlock()
	if needsWake {
		l.poller.Wake()
	}
	return isDelivered
}

func (l *Loop) submitInput(next input) {
	if !l.runIfIdle(next) {
		l.queueInput(next)
	}
}

func (l *Loop) queueInput(next input) {
	if isFirst := l.inbox.add(next); isFirst && !l.isInboxWatched.Load() {
		l.poller.Wake()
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
	deadline, nextRound := l.machine.Advance(), env.Instant(0)
	if len(l.inline.dueTasks) > 0 {
		l.poller.FlushSockets() // Responses that are ready do not wait for the tasks.
		for limit := l.GetInstant().Add(maxInlineDuration); l.runInlineTasks(limit) && l.context.Err() == nil; {
			deadline = l.machine.Advance()
		}
	}
	if scheduler, isScheduler := l.machine.(env.RoundScheduler); isScheduler {
		nextRound = scheduler.GetNextRound()
	}
	// Only readSockets postpones roundAt. Otherwise the rounds of other connections could starve the deferred ones.
	l.roundAt = min(l.roundAt, nextRound)
	now := l.GetInstant()
	if l.roundAt <= now {
		l.poller.ArmDeferredSockets()
	} else if l.poller.HasDeferredSockets() {
		deadline = min(deadline, l.roundAt)
	}
	// A timer that fires early is harmless, so it is reset only to make it earlier.
	if deadline < l.timerDeadline {
		l.timerDeadline = deadline
		l.poller.SetTimer(deadline.Sub(now))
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

// WaitForCapacity blocks while the inbox is full. Control frames have twice the limit, so that data never delays them.
func (l *Loop) WaitForCapacity(lane env.Lane) {
	limit := maxInboxSize
	if lane == env.LaneControl {
		limit *= 2
	}
	l.capacity.L.Lock()
	defer l.capacity.L.Unlock()
	for l.inboxSize > limit && l.context.Err() == nil {
		l.capacity.Wait()
	}
}

// ReceiveFrame delivers or queues a frame.
func (l *Loop) ReceiveFrame(lane env.Lane, frame []byte) {
	if l.context.Err() != nil || l.runIfIdle(input{lane: lane, frame: frame}) {
		return
	}
	l.capacity.L.Lock()
	l.inboxSize += len(frame)
	l.capacity.L.Unlock()
	l.queueInput(input{lane: lane, frame: frame})
}

// ReceiveRefusal queues a refused connection for a Machine that is an env.RefusalReceiver.
func (l *Loop) ReceiveRefusal(from base.NodeID) { l.queueInput(input{refusedBy: from}) }

// Post runs function on the Machine's thread, unless the Machine stops first.
func (l *Loop) Post(function func()) { l.queueInput(input{function: function}) }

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

// GetProcessorTime implements env.Environment.
func (l *Loop) GetProcessorTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // It fails only for invalid arguments.
	return time.Duration(used.Nano())
}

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
	if inline, isInline := task.(env.InlineTask); isInline && inline.IsSmall() {
		l.inline.dueTasks = append(l.inline.dueTasks, inlineSubmission{queue, inline})
	} else {
		l.queueTask(queue, task)
	}
}

func (l *Loop) queueTask(queue env.Queue, task env.Task) {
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
