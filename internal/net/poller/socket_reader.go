package poller

import (
	"io"
	"iter"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxInlineSize is the amount of data above which a transfer takes longer than passing it to another thread.
const maxInlineSize = 64 << 10

// The values of socketReader.state.
const (
	// stateDrained means that no input has arrived since the last read.
	stateDrained = iota
	// stateReadable means that a read may have a result.
	stateReadable
	// stateWaiting means that the coroutine is suspended. The goroutine that replaces this state must resume it.
	stateWaiting
)

// suspension is the reason for which the coroutine yields.
type suspension uint8

const (
	suspensionNoInput suspension = iota
	suspensionDetach
)

// socketReader is the coroutine that reads a Socket. It runs either on the event loop, or detached: in place of the
// goroutine that called RunReader.
type socketReader struct {
	state                atomic.Int32
	hasEnded, hasExpired atomic.Bool
	resume               func() (suspension, bool)
	// detached passes the suspended coroutine to RunReader. It is closed when the coroutine has returned.
	detached chan struct{}

	// These fields belong to the coroutine, and to the goroutine that is about to resume it.
	yield    func(suspension) bool
	isOnLoop bool
	// burstSize is the number of bytes that were read since the last wait.
	burstSize int

	deadlineMutex sync.Mutex
	deadlineTimer *time.Timer
}

// RunReader calls read, and returns when that does. Any Read may return on the event loop, so read must call
// DetachReader before it blocks in any other way.
func (s *Socket) RunReader(read func()) {
	r := &s.reader
	r.resume, _ = iter.Pull(func(yield func(suspension) bool) { // It always runs to its end, and so needs no stop.
		r.yield = yield
		read()
	})
	r.runCoroutine(false)
	for range r.detached {
		r.runCoroutine(false)
	}
}

// DetachReader moves its caller, the function of RunReader, off the event loop until its next Read.
func (s *Socket) DetachReader() {
	if s.reader.isOnLoop {
		s.reader.yield(suspensionDetach)
	}
}

// IsReaderDetached reports whether its caller, the function of RunReader, may block.
func (s *Socket) IsReaderDetached() bool { return !s.reader.isOnLoop }

func (r *socketReader) runCoroutine(isOnLoop bool) {
	r.isOnLoop = isOnLoop
	for {
		switch reason, isSuspended := r.resume(); {
		case !isSuspended:
			close(r.detached)
		case reason == suspensionDetach:
			r.detached <- struct{}{}
		case !r.state.CompareAndSwap(stateDrained, stateWaiting):
			continue
		}
		return
	}
}

// notifyFromLoop leaves a connection whose last burst was large to its own goroutine, so a busy node reads in parallel.
func (r *socketReader) notifyFromLoop(isInline bool) {
	switch {
	case r.state.Swap(stateReadable) != stateWaiting:
	case !isInline || r.burstSize >= maxInlineSize:
		r.detached <- struct{}{}
	default:
		r.runCoroutine(true)
	}
}

func (r *socketReader) interruptWait() {
	if r.state.Swap(stateReadable) == stateWaiting {
		r.detached <- struct{}{}
	}
}

func (s *Socket) Read(buffer []byte) (size int, err error) {
	if !s.isAttached {
		return s.original.Read(buffer)
	}
	r := &s.reader
	for size == 0 && err == nil && len(buffer) > 0 {
		for r.state.Swap(stateDrained) != stateReadable {
			r.yield(suspensionNoInput)
			r.burstSize = 0
		}
		if r.burstSize >= maxInlineSize {
			s.DetachReader()
		}
		size, err = s.receiveAvailable(buffer)
	}
	r.burstSize += size
	// A short read has emptied the kernel's buffer, so later input is a new edge. An earlier end of the stream is not.
	if size == len(buffer) || err != nil || r.hasEnded.Load() {
		r.state.Store(stateReadable)
	}
	return size, err
}

// receiveAvailable returns 0 and no error if there is no input.
func (s *Socket) receiveAvailable(buffer []byte) (size int, err error) {
	if s.reader.hasExpired.Load() {
		return 0, os.ErrDeadlineExceeded
	}
	err = s.descriptor.use(func(fd int) error {
		result, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(fd), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)),
			unix.MSG_DONTWAIT, 0, 0)
		if errno != 0 {
			return convertErrno("recvfrom", errno)
		}
		if size = int(result); size == 0 {
			return io.EOF
		}
		return nil
	})
	return size, err
}

// SetDeadline is SetReadDeadline for an attached connection, whose writes do not wait.
func (s *Socket) SetDeadline(deadline time.Time) error {
	if !s.isAttached {
		return s.original.SetDeadline(deadline)
	}
	return s.SetReadDeadline(deadline)
}

// SetReadDeadline implements net.Conn.
func (s *Socket) SetReadDeadline(deadline time.Time) error {
	if !s.isAttached {
		return s.original.SetReadDeadline(deadline)
	}
	r := &s.reader
	r.deadlineMutex.Lock()
	defer r.deadlineMutex.Unlock()
	if r.deadlineTimer != nil {
		r.deadlineTimer.Stop()
	}
	r.hasExpired.Store(false)
	var timer *time.Timer
	if !deadline.IsZero() {
		timer = time.AfterFunc(time.Until(deadline), func() {
			r.deadlineMutex.Lock()
			defer r.deadlineMutex.Unlock()
			if r.deadlineTimer == timer {
				r.hasExpired.Store(true)
				r.interruptWait()
			}
		})
	}
	r.deadlineTimer = timer
	return nil
}
