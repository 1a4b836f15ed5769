package dial

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Socket is a socket whose Write waits, in the network poller, until the kernel has taken all
// of the data. One goroutine at a time may write.
//
// Its descriptor is non-blocking, so it uses raw system calls. Ordinary ones notify the Go scheduler,
// which wakes the runtime's monitor thread when the process was idle.
type Socket struct {
	*net.TCPConn
	raw syscall.RawConn

	// The read state belongs to the one reading goroutine. It is here so that Read allocates no closure.
	readFunc   func(fd uintptr) bool
	readBuffer []byte
	readSize   int
	readErrno  syscall.Errno

	sendFunc  func(fd uintptr) bool
	unsent    []byte
	sendErrno unix.Errno
}

// NewSocket wraps conn.
func NewSocket(conn *net.TCPConn) (*Socket, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &Socket{TCPConn: conn, raw: raw}
	s.readFunc, s.sendFunc = s.readOnce, s.sendAll
	return s, nil
}

func (s *Socket) readOnce(fd uintptr) (done bool) {
	size, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, fd, uintptr(unsafe.Pointer(&s.readBuffer[0])), uintptr(len(s.readBuffer)), 0, 0, 0)
	s.readSize, s.readErrno = int(size), errno
	return errno != unix.EAGAIN
}

func (s *Socket) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	s.readBuffer = buffer
	err := s.raw.Read(s.readFunc)
	s.readBuffer = nil
	switch {
	case err != nil:
		return 0, err
	case s.readErrno != 0:
		return 0, os.NewSyscallError("recvfrom", s.readErrno)
	case s.readSize == 0:
		return 0, io.EOF
	}
	return s.readSize, nil
}

func (s *Socket) sendAll(fd uintptr) (done bool) {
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

func (s *Socket) Write(data []byte) (int, error) {
	s.unsent, s.sendErrno = data, 0
	err := s.raw.Write(s.sendFunc)
	size := len(data) - len(s.unsent)
	s.unsent = nil
	if err == nil && s.sendErrno != 0 {
		err = os.NewSyscallError("sendto", s.sendErrno)
	}
	return size, err
}
