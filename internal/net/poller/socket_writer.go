package poller

import (
	"os"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/puvela/twinkv/internal/core/bufferpool"
)

const (
	// maxRetainedBufferSize bounds the capacity that an idle Socket keeps.
	maxRetainedBufferSize = 512 << 10
	// maxChunkSize is the size from which a backlog continues in another buffer, so that it is not copied as it grows.
	maxChunkSize = 256 << 10
)

// socketWriter is the sending half of a Socket. A small write goes to the kernel inline; only what the kernel does not
// take is buffered, and a goroutine exists only while that backlog does.
type socketWriter struct {
	// writable holds a token if the kernel may have room again.
	writable chan struct{}

	mutex sync.Mutex // Guards the fields below.
	// isCorked defers the system call until Uncork.
	isCorked bool
	pending  []byte
	// chunks precede pending. The drain goroutine has yet to take them.
	chunks [][]byte
	// drainingSize is that of chunks and of what the drain goroutine is writing; zero if there is none.
	drainingSize int
	// drained is closed when the latest drain goroutine has ended.
	drained          chan struct{}
	shouldCloseWrite bool
	err              error
}

func (w *socketWriter) notifyWritable() {
	select {
	case w.writable <- struct{}{}:
	default:
	}
}

// Write copies data. The caller bounds the backlog with GetBacklogSize or WaitForDrain.
func (s *Socket) Write(data []byte) (int, error) {
	if !s.isAttached {
		return s.original.Write(data)
	}
	w := &s.writer
	w.mutex.Lock()
	defer w.mutex.Unlock()
	unsent := data
	if w.err == nil && !w.isCorked && w.drainingSize == 0 && len(data) > 0 && len(data) <= maxInlineSize {
		var sentSize int
		sentSize, w.err = s.sendAvailable(data)
		unsent = data[sentSize:]
	}
	if w.err == nil && len(unsent) > 0 {
		if w.drainingSize > 0 && len(w.pending) >= maxChunkSize {
			w.chunks, w.drainingSize, w.pending = append(w.chunks, w.pending), w.drainingSize+len(w.pending), nil
		}
		w.pending = bufferpool.Append(w.pending, unsent)
		s.flushLocked()
	}
	if w.err != nil {
		return 0, w.err
	}
	return len(data), nil
}

// Cork makes the writes until Uncork share one system call.
func (s *Socket) Cork() {
	s.writer.mutex.Lock()
	defer s.writer.mutex.Unlock()
	s.writer.isCorked = true
}

// Uncork returns the error of any write so far.
func (s *Socket) Uncork() error {
	s.writer.mutex.Lock()
	defer s.writer.mutex.Unlock()
	s.writer.isCorked = false
	s.flushLocked()
	return s.writer.err
}

func (s *Socket) flushLocked() {
	w := &s.writer
	if w.isCorked || w.drainingSize > 0 || len(w.pending) == 0 {
		return
	}
	sentSize := 0
	if len(w.pending) <= maxInlineSize {
		sentSize, w.err = s.sendAvailable(w.pending)
	}
	if w.err != nil || sentSize == len(w.pending) {
		if w.pending = w.pending[:0]; cap(w.pending) > maxRetainedBufferSize {
			bufferpool.Release(w.pending)
			w.pending = nil
		}
		return
	}
	go s.drainBacklog(w.pending, sentSize)
	w.pending, w.drainingSize, w.drained = nil, len(w.pending)-sentSize, make(chan struct{})
}

// sendAvailable returns the number of bytes of data that the kernel has room for.
func (s *Socket) sendAvailable(data []byte) (size int, err error) {
	err = s.descriptor.use(func(fd int) error {
		result, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(fd), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)),
			unix.MSG_NOSIGNAL|unix.MSG_DONTWAIT, 0, 0)
		if errno == 0 {
			size = int(result)
		}
		return convertErrno("sendto", errno)
	})
	return size, err
}

func (s *Socket) sendAll(data []byte) error {
	for len(data) > 0 {
		size, err := s.sendAvailable(data)
		if err != nil {
			return err
		}
		if data = data[size:]; size == 0 {
			<-s.writer.writable
		}
	}
	return nil
}

// drainBacklog writes backlog from start on, and then what has been written to s meanwhile.
func (s *Socket) drainBacklog(backlog []byte, start int) {
	for w := &s.writer; len(backlog) > 0; start = 0 {
		err := s.sendAll(backlog[start:])
		bufferpool.Release(backlog)
		w.mutex.Lock()
		if err != nil {
			w.err, w.chunks, w.pending = err, nil, nil
		}
		if len(w.chunks) > 0 {
			w.drainingSize -= len(backlog) - start
			backlog = w.chunks[0]
			w.chunks = slices.Delete(w.chunks, 0, 1)
		} else {
			backlog, w.drainingSize, w.pending = w.pending, len(w.pending), nil
		}
		if w.drainingSize == 0 {
			close(w.drained)
			s.closeWriteIfDueLocked()
		}
		w.mutex.Unlock()
	}
}

// WaitForDrain returns once the kernel has taken everything written so far, or os.ErrDeadlineExceeded at deadline.
func (s *Socket) WaitForDrain(deadline time.Time) error {
	w := &s.writer
	w.mutex.Lock()
	if drained := w.drained; w.drainingSize > 0 {
		w.mutex.Unlock()
		select {
		case <-drained:
		case <-time.After(time.Until(deadline)):
			return os.ErrDeadlineExceeded
		}
		w.mutex.Lock()
	}
	defer w.mutex.Unlock()
	return w.err
}

// CloseWriteAfterDrain sends the end of the stream after everything written so far.
func (s *Socket) CloseWriteAfterDrain() {
	s.writer.mutex.Lock()
	defer s.writer.mutex.Unlock()
	s.writer.shouldCloseWrite = true
	s.closeWriteIfDueLocked()
}

func (s *Socket) closeWriteIfDueLocked() {
	if s.writer.shouldCloseWrite && s.writer.drainingSize == 0 {
		// It fails only on a connection that has ended, which the reader reports.
		_ = s.descriptor.use(func(fd int) error { return unix.Shutdown(fd, unix.SHUT_WR) })
	}
}

// GetBacklogSize returns the number of bytes that the kernel has not taken yet.
func (s *Socket) GetBacklogSize() int {
	s.writer.mutex.Lock()
	defer s.writer.mutex.Unlock()
	return s.writer.drainingSize + len(s.writer.pending)
}
