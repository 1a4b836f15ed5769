package link

import (
	"container/heap"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// eventLoop moves the bytes of its connections. It waits in epoll with a timerfd, because the Go
// runtime rounds short sleeps up to a millisecond.
type eventLoop struct {
	epoll, timer, wakeup int
	startedAt            time.Time

	mutex sync.Mutex // Guards calls.
	calls []func()

	// The remaining fields belong to the loop's goroutine.
	link      *conditions
	bySource  map[int]*flow
	deadlines flowHeap
	armedAt   time.Duration
	scratch   []byte
	isStopped bool
}

func newEventLoop(startedAt time.Time, link *conditions) (*eventLoop, error) {
	l := &eventLoop{startedAt: startedAt, link: link, bySource: map[int]*flow{}, armedAt: never, scratch: make([]byte, maxTurnSize)}
	var epollErr, timerErr, wakeupErr error
	l.epoll, epollErr = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	l.timer, timerErr = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	l.wakeup, wakeupErr = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err := errors.Join(epollErr, timerErr, wakeupErr, l.watch(l.timer, unix.EPOLLIN), l.watch(l.wakeup, unix.EPOLLIN)); err != nil {
		l.closeDescriptors()
		return nil, fmt.Errorf("create event loop: %w", err)
	}
	return l, nil
}

// watch is edge-triggered, so the timer and the wake-up descriptor never need to be read.
func (l *eventLoop) watch(fd int, events uint32) error {
	return unix.EpollCtl(l.epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: events | unix.EPOLLET, Fd: int32(fd)})
}

func (l *eventLoop) closeDescriptors() {
	for _, fd := range []int{l.epoll, l.timer, l.wakeup} {
		_ = unix.Close(fd)
	}
}

// runCall runs call on the loop's goroutine and waits for it.
func (l *eventLoop) runCall(call func()) {
	done := make(chan struct{})
	l.mutex.Lock()
	l.calls = append(l.calls, call, func() { close(done) })
	// The write fails only if the counter overflows.
	_, _ = unix.Write(l.wakeup, binary.NativeEndian.AppendUint64(nil, 1))
	l.mutex.Unlock()
	<-done
}

func (l *eventLoop) run() {
	defer l.closeDescriptors()
	events := make([]unix.EpollEvent, 256)
	for !l.isStopped {
		eventCount, err := unix.EpollWait(l.epoll, events, l.armTimer())
		if err != nil && !errors.Is(err, unix.EINTR) {
			panic(fmt.Sprintf("epoll_wait on descriptor=%d: %v", l.epoll, err))
		}
		hasCalls := false
		for _, event := range events[:max(eventCount, 0)] {
			switch int(event.Fd) {
			case l.timer:
				l.armedAt = never
			case l.wakeup:
				hasCalls = true
			default:
				l.handleSocketEvent(event)
			}
		}
		for remaining, now := len(l.deadlines), time.Since(l.startedAt); remaining > 0 && l.getDeadline() <= now; remaining-- {
			l.serviceFlow(l.deadlines[0])
		}
		// Calls add descriptors, which may reuse the number of a closed one, so they run after the events.
		if hasCalls {
			l.runPendingCalls()
		}
	}
}

func (l *eventLoop) runPendingCalls() {
	l.mutex.Lock()
	calls := l.calls
	l.calls = nil
	l.mutex.Unlock()
	for _, call := range calls {
		call()
	}
}

func (l *eventLoop) getDeadline() time.Duration {
	if len(l.deadlines) == 0 {
		return never
	}
	return l.deadlines[0].deadline
}

// armTimer returns the timeout for epoll_wait: zero if a flow is due, otherwise none.
func (l *eventLoop) armTimer() int {
	deadline := l.getDeadline()
	wait := deadline - time.Since(l.startedAt)
	if wait <= 0 {
		return 0
	}
	if deadline < l.armedAt {
		if err := unix.TimerfdSettime(l.timer, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(wait))}, nil); err != nil {
			panic(fmt.Sprintf("timerfd_settime with wait=%s: %v", wait, err))
		}
		l.armedAt = deadline
	}
	return -1
}

func (l *eventLoop) handleSocketEvent(event unix.EpollEvent) {
	f := l.bySource[int(event.Fd)]
	if f == nil {
		return
	}
	const failureEvents = unix.EPOLLHUP | unix.EPOLLERR
	if event.Events&(unix.EPOLLOUT|failureEvents) != 0 && f.reverse.isWriteBlocked {
		f.reverse.isWriteBlocked = false
		l.serviceFlow(f.reverse)
	}
	if event.Events&(unix.EPOLLIN|unix.EPOLLRDHUP|failureEvents) != 0 && l.bySource[f.source] == f {
		f.isReadable = true
		f.hasHangup = f.hasHangup || event.Events&(unix.EPOLLRDHUP|failureEvents) != 0
		l.serviceFlow(f)
	}
}

func (l *eventLoop) serviceFlow(f *flow) {
	now := time.Since(l.startedAt)
	if f.canRead() && f.nextReadAt <= now {
		f.readSegment(now, l.link, l.scratch)
		// This puts the flow behind the others that are due.
		f.nextReadAt = max(f.nextReadAt, now)
	}
	if !f.isWriteBlocked && !f.isFinished {
		f.writeDueBytes(now)
	}
	if f.isConnectionOver() {
		l.closeConnection(f)
		return
	}
	f.deadline = f.computeDeadline()
	heap.Fix(&l.deadlines, f.heapIndex)
}

// addConnection takes over both descriptors of a connection whose preface is still to be delivered.
func (l *eventLoop) addConnection(forward *flow, preface []byte) {
	var err error
	for _, f := range []*flow{forward, forward.reverse} {
		f.deadline = never
		l.bySource[f.source] = f
		heap.Push(&l.deadlines, f)
		l.applyConditions(f)
		err = errors.Join(err, l.watch(f.source, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP))
	}
	if err != nil || forward.isCut {
		l.closeConnection(forward)
		return
	}
	forward.buffer.Write(preface)
	forward.segments = []segment{{size: len(preface), dueAt: time.Since(l.startedAt) + forward.delay}}
	l.serviceFlow(forward)
}

func (l *eventLoop) closeConnection(forward *flow) {
	for _, f := range []*flow{forward, forward.reverse} {
		delete(l.bySource, f.source)
		heap.Remove(&l.deadlines, f.heapIndex)
		_ = unix.Close(f.source)
	}
}

func (l *eventLoop) applyConditions(f *flow) {
	f.isCut, f.delay = l.link.isCut(f.from, f.to), l.link.getDelay(f.from, f.to)
}

// setConditions also ends the connections that lost bytes to a cut which is now over.
func (l *eventLoop) setConditions(link *conditions) {
	l.link = link
	for _, f := range l.bySource {
		// Bytes that were sent during the cut and not yet read are lost too.
		if f.isCut && f.canRead() {
			f.hasLoss = true
		}
		l.applyConditions(f)
		if f.hasLoss && !f.isCut {
			l.closeConnection(f)
		} else {
			l.serviceFlow(f)
		}
	}
}

func (l *eventLoop) stop() {
	for _, f := range l.bySource {
		l.closeConnection(f)
	}
	l.isStopped = true
}
