package transport

import (
	"net"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// blockingSocket is a socket whose Write waits, in the network poller, until the kernel has taken all
// of the data. One goroutine at a time may write.
type blockingSocket struct {
	*socket
	sendFunc  func(fd uintptr) bool
	unsent    []byte
	sendErrno unix.Errno
}

func newBlockingSocket(conn *net.TCPConn) (*blockingSocket, error) {
	inner, err := newSocket(conn)
	s := &blockingSocket{socket: inner}
	s.sendFunc = s.sendAll
	return s, err
}

func (s *blockingSocket) sendAll(fd uintptr) (done bool) {
	for len(s.unsent) > 0 {
		size, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(&s.unsent[0])), uintptr(len(s.unsent)), unix.MSG_NOSIGNAL, 0, 0)
		if errno == unix.EAGAIN {
			return false
		}
		if s.sendErrno = errno; errno != 0 {
			break
		}
		s.unsent = s.unsent[size:]
	}
	return true
}

func (s *blockingSocket) Write(data []byte) (int, error) {
	s.unsent, s.sendErrno = data, 0
	err := s.raw.Write(s.sendFunc)
	size := len(data) - len(s.unsent)
	s.unsent = nil
	if err == nil && s.sendErrno != 0 {
		err = os.NewSyscallError("sendto", s.sendErrno)
	}
	return size, err
}
