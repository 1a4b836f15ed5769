// Package poller lets one goroutine, the event loop, serve all sockets and the timer of a server.
//
// Go's network poller wakes a thread for each packet, and a second one whenever two descriptors are ready. That costs
// more than handling most packets (journal/design/event-loop.md). A Poller therefore has its own epoll set, which Go's poller
// sees as one descriptor. The reader of a Socket is ordinary blocking code, with or without TLS, that the event loop
// runs as a coroutine.
package poller

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxEventCount bounds the events that one iteration takes from each epoll set.
	maxEventCount = 1024
	// maxInlineCount bounds the sockets of each set that one iteration reads itself, and those that it flushes. The
	// others use their own goroutines, so that many busy clients neither delay the loop nor are limited to its thread.
	maxInlineCount = 64
)

// Poller is the descriptors of one event loop. An iteration of the loop starts with BeginIteration and ends with
// FinishIteration. Iterations may run on any goroutine, but must not overlap.
type Poller struct {
	// promptSet has wakeSignal, timer, deferredSet, and the sockets that are not deferred.
	promptSet, deferredSet descriptor
	wakeSignal, timer      descriptor
	// file is a duplicate of promptSet in Go's poller.
	file          *os.File
	deferredCount atomic.Int32
	// isDeferredSetArmed is set if the next input of a deferred socket wakes the loop.
	isDeferredSetArmed atomic.Bool
	// hasTimerExpired and hasDeferredInput record events until ReadSockets acts on them.
	hasTimerExpired, hasDeferredInput atomic.Bool

	// These fields belong to the running iteration.
	events       [maxEventCount]unix.EpollEvent
	spareFlushes []func()
	offload      offloadState

	mutex   sync.Mutex // Guards the fields below.
	sockets map[int32]*Socket
	// flushes run in FinishIteration. They are accepted only while isIterating is set.
	flushes        []func()
	isIterating    bool
	iterationStart time.Time
}

// New returns a Poller without sockets. The caller must close it.
func New() (*Poller, error) {
	p := &Poller{sockets: map[int32]*Socket{}}
	err := errors.Join(
		os.NewSyscallError("epoll_create1", p.promptSet.adopt(unix.EpollCreate1(unix.EPOLL_CLOEXEC))),
		os.NewSyscallError("epoll_create1", p.deferredSet.adopt(unix.EpollCreate1(unix.EPOLL_CLOEXEC))),
		os.NewSyscallError("eventfd", p.wakeSignal.adopt(unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK))),
		os.NewSyscallError("timerfd_create", p.timer.adopt(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC))),
	)
	if err == nil {
		// Each write and each expiry is an edge, so wakeSignal and timer are never read.
		err = errors.Join(
			p.promptSet.controlSet(unix.EPOLL_CTL_ADD, p.wakeSignal.number, unix.EPOLLIN|unix.EPOLLET),
			p.promptSet.controlSet(unix.EPOLL_CTL_ADD, p.timer.number, unix.EPOLLIN|unix.EPOLLET),
			p.promptSet.controlSet(unix.EPOLL_CTL_ADD, p.deferredSet.number, unix.EPOLLONESHOT),
			p.joinRuntimePoller(),
		)
	}
	if err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

// joinRuntimePoller sets p.file. os.NewFile adds only a non-blocking descriptor to Go's poller.
func (p *Poller) joinRuntimePoller() error {
	if err := unix.SetNonblock(p.promptSet.number, true); err != nil {
		return os.NewSyscallError("fcntl", err)
	}
	fd, err := duplicateDescriptor(uintptr(p.promptSet.number))
	if err == nil {
		p.file = os.NewFile(uintptr(fd), "epoll")
	}
	return err
}

// Close ends Run. Sockets stay open, but no further input resumes their readers.
func (p *Poller) Close() {
	_ = p.file.Close() // It fails only for a nil or closed file.
	for _, owned := range []*descriptor{&p.promptSet, &p.deferredSet, &p.wakeSignal, &p.timer} {
		owned.close()
	}
}

// Run calls iterate once, and then whenever ReadSockets has a new event. It returns after Close, which iterate must not call.
func (p *Poller) Run(iterate func()) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go p.runStandby(ctx)
	raw, _ := p.file.SyscallConn()    // It fails only for a nil file.
	_ = raw.Read(func(uintptr) bool { // The error is that of Close.
		iterate()
		return false
	})
}

// Wake makes Run call iterate. It is safe on any goroutine.
func (p *Poller) Wake() {
	_ = p.wakeSignal.use(func(fd int) error {
		increment := uint64(1)
		_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(fd), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
		return nil
	})
}

// SetTimer replaces the expiry of the timer. A time.Timer would fire up to a millisecond late in an idle process.
func (p *Poller) SetTimer(delay time.Duration) {
	_ = p.timer.use(func(fd int) error {
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(max(int64(delay), 1))} // Zero would disarm it.
		// It fails only for invalid arguments.
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(fd), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
		return nil
	})
}

// BeginIteration makes Socket.ScheduleFlush succeed.
func (p *Poller) BeginIteration() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isIterating, p.iterationStart = true, time.Now()
	p.offload.updateRate(p.iterationStart)
}

// FlushSockets runs the functions of Socket.ScheduleFlush so far. Call it within an iteration.
func (p *Poller) FlushSockets() { p.runFlushes(true) }

// FinishIteration includes FlushSockets.
func (p *Poller) FinishIteration() { p.runFlushes(false) }

func (p *Poller) runFlushes(isIterating bool) {
	p.mutex.Lock()
	flushes := p.flushes
	p.flushes, p.isIterating = p.spareFlushes, isIterating
	p.mutex.Unlock()
	if p.offload.isActive && len(flushes) > 1 {
		go callFunctions(slices.Clone(flushes))
	} else {
		callFunctions(flushes)
	}
	clear(flushes)
	p.spareFlushes = flushes[:0]
}

func callFunctions(functions []func()) {
	for _, function := range functions {
		function()
	}
}

// ReadSockets resumes the readers that have input, and reports whether the timer has expired. It covers the deferred
// sockets only if includesDeferred is set, or after ArmDeferredSockets. Call it within an iteration.
func (p *Poller) ReadSockets(includesDeferred bool) (hasTimerExpired bool) {
	p.dispatchEvents(p.takeEvents(&p.promptSet, p.events[:]), maxInlineCount)
	if p.hasDeferredInput.Swap(false) || p.offload.isDue || includesDeferred && !p.isDeferredSetArmed.Load() && p.HasDeferredSockets() {
		p.readDeferredSockets()
	}
	return p.hasTimerExpired.Swap(false)
}

// HasEvents reports whether ReadSockets has a new event. It does not wait, and consumes none.
func (p *Poller) HasEvents() (hasEvents bool) {
	_ = p.promptSet.use(func(fd int) error {
		request, timeout := unix.PollFd{Fd: int32(fd), Events: unix.POLLIN}, unix.Timespec{}
		count, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
		hasEvents = errno == 0 && count > 0
		return nil
	})
	return hasEvents
}

// HasDeferredSockets reports whether an open Socket is deferred.
func (p *Poller) HasDeferredSockets() bool { return p.deferredCount.Load() > 0 }

// ArmDeferredSockets makes unread input of a deferred socket wake the loop, once. Call it within an iteration.
func (p *Poller) ArmDeferredSockets() {
	if !p.isDeferredSetArmed.Swap(true) {
		// A modification allocates nothing, so it fails only after Close.
		_ = p.promptSet.controlSet(unix.EPOLL_CTL_MOD, p.deferredSet.number, unix.EPOLLIN|unix.EPOLLONESHOT)
	}
}

// takeEvents returns the ready events of set in buffer.
func (p *Poller) takeEvents(set *descriptor, buffer []unix.EpollEvent) (events []unix.EpollEvent) {
	_ = set.use(func(fd int) error {
		count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(fd), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0)
		if errno == 0 {
			events = buffer[:count]
		}
		return nil
	})
	if len(events) == len(buffer) { // The remaining events are no new edge.
		p.hasDeferredInput.Store(true)
		p.Wake()
	}
	return events
}

// dispatchEvents may run the readers of the first inlineCount events on the calling goroutine.
func (p *Poller) dispatchEvents(events []unix.EpollEvent, inlineCount int) {
	for index, event := range events {
		switch int(event.Fd) {
		case p.wakeSignal.number:
		case p.timer.number:
			p.hasTimerExpired.Store(true)
		case p.deferredSet.number:
			p.isDeferredSetArmed.Store(false)
			p.hasDeferredInput.Store(true)
		default:
			p.notifySocket(event, index < inlineCount)
		}
	}
}

// notifySocket may reach a later socket with the same descriptor number, for which the event is only spurious.
func (p *Poller) notifySocket(event unix.EpollEvent, isInline bool) {
	p.mutex.Lock()
	socket := p.sockets[event.Fd]
	p.mutex.Unlock()
	if socket != nil {
		socket.handleEvents(event.Events, isInline)
	}
}

// setSocket directs the events of fd to socket, which is nil to drop them.
func (p *Poller) setSocket(fd int, socket *Socket) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sockets[int32(fd)] = socket
}
