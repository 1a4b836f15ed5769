package transport

import (
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/puvela/twinkv/internal/net/dial"
)

// maxRetainedBufferSize bounds the capacity that an idle write buffer keeps.
const maxRetainedBufferSize = 512 << 10

// maxInlineWriteSize is the size above which a system call takes longer than starting a goroutine for it.
const maxInlineWriteSize = 64 << 10

// backlogBuffers has the buffers that were drained, up to maxPooledBufferSize each.
var backlogBuffers = sync.Pool{New: func() any { return new([]byte) }}

const maxPooledBufferSize = 4 << 20

// socket is a TCP connection whose writes never block. A small write goes to the kernel inline; only what
// the kernel does not take is buffered, and a goroutine exists only while that backlog does.
type socket struct {
	*dial.Socket
	raw syscall.RawConn

	mutex sync.Mutex // Guards the fields below.
	// isCorked defers the system call until uncork, so that several writes share one.
	isCorked bool
	pending  []byte
	// drainingSize is the number of bytes that the drain goroutine is writing; zero if there is none.
	drainingSize     int
	shouldCloseWrite bool
	writeErr         error
	writeFunc        func(fd uintptr) bool
	writtenSize      int
}

func newSocket(conn *net.TCPConn) (*socket, error) {
	inner, err := dial.NewSocket(conn)
	if err != nil {
		return nil, err
	}
	s := &socket{Socket: inner, raw: inner.GetRawConn()}
	s.writeFunc = s.writeOnce
	return s, nil
}

func (s *socket) writeOnce(fd uintptr) (done bool) {
	size, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(&s.pending[0])), uintptr(len(s.pending)), unix.MSG_NOSIGNAL, 0, 0)
	if errno == 0 {
		s.writtenSize = int(size)
	} else if errno != unix.EAGAIN {
		s.failLocked(os.NewSyscallError("sendto", errno))
	}
	return true
}

// Write copies data. The caller bounds the backlog with getBacklogSize.
func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.writeErr == nil {
		if s.pending == nil {
			s.pending = *backlogBuffers.Get().(*[]byte)
		}
		s.pending = append(s.pending, data...)
		s.flushLocked()
	}
	if s.writeErr != nil {
		return 0, s.writeErr
	}
	return len(data), nil
}

func (s *socket) cork() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isCorked = true
}

func (s *socket) uncork() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isCorked = false
	s.flushLocked()
	return s.writeErr
}

func (s *socket) flushLocked() {
	if s.isCorked || s.drainingSize > 0 || len(s.pending) == 0 {
		return
	}
	s.writtenSize = 0
	if len(s.pending) <= maxInlineWriteSize {
		if err := s.raw.Write(s.writeFunc); err != nil {
			s.failLocked(err)
		}
	}
	switch {
	case s.writeErr != nil:
	case s.writtenSize == len(s.pending):
		s.pending = resetBuffer(s.pending)
	default:
		go s.drainBacklog(s.pending, s.writtenSize)
		s.pending, s.drainingSize = nil, len(s.pending)-s.writtenSize
	}
}

// drainBacklog writes backlog from start on, and then what has been written to s meanwhile.
func (s *socket) drainBacklog(backlog []byte, start int) {
	for ; len(backlog) > 0; start = 0 {
		_, err := s.TCPConn.Write(backlog[start:])
		if cap(backlog) <= maxPooledBufferSize {
			backlogBuffers.Put(new(backlog[:0]))
		}
		s.mutex.Lock()
		if err != nil {
			s.failLocked(err)
		}
		backlog, s.pending = s.pending, nil
		s.drainingSize = len(backlog)
		if len(backlog) == 0 && s.shouldCloseWrite {
			_ = s.CloseWrite()
		}
		s.mutex.Unlock()
	}
}

func (s *socket) failLocked(err error) { s.writeErr, s.pending = err, nil }

// closeWriteAfterDrain sends the end of the stream after everything written so far.
func (s *socket) closeWriteAfterDrain() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.shouldCloseWrite = true
	if s.drainingSize == 0 {
		_ = s.CloseWrite()
	}
}

// getBacklogSize returns the number of bytes that the kernel has not taken yet.
func (s *socket) getBacklogSize() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.drainingSize + len(s.pending)
}

func resetBuffer(buffer []byte) []byte {
	if cap(buffer) > maxRetainedBufferSize {
		return nil
	}
	return buffer[:0]
}

// socketState is what the kernel knows about the sending half of a connection.
type socketState struct {
	// isStalled means that a retransmission timeout or a window probe has had no answer yet. A
	// receiver that is only slow or paused still acknowledges both.
	isStalled bool
	// isIdle means that everything written has been acknowledged.
	isIdle bool
}

func readSocketState(raw syscall.RawConn) (state socketState) {
	// Control fails only on a closed connection, whose reader has already noticed.
	_ = raw.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			state.isIdle = info.Unacked == 0 && info.Notsent_bytes == 0
			state.isStalled = !state.isIdle && (info.Retransmits > 0 || info.Probes > 1)
		}
	})
	return state
}
