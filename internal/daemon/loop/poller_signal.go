package loop

import (
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// pollerSignal is an eventfd in Go's network poller. A send on a channel wakes a second thread for the receiver, which
// costs more than a short task. The receiver of a pollerSignal runs once the sender's thread is free, or on a thread that
// is polling already (journal/design/write-path.md).
type pollerSignal struct {
	file   *os.File
	poller syscall.RawConn
}

func newPollerSignal() (*pollerSignal, error) {
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	s := &pollerSignal{file: os.NewFile(uintptr(fd), "signal")}
	s.poller, _ = s.file.SyscallConn() // It fails only for a nil file.
	return s, nil
}

// wakeReceiver never blocks. It does nothing after close.
func (s *pollerSignal) wakeReceiver() {
	_ = s.poller.Control(func(fd uintptr) {
		increment := uint64(1)
		_, _, _ = unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
	})
}

// waitUntil tests isDone at once and after each wakeReceiver. It returns false after close. The poller is edge-triggered
// and each write is an edge, so the descriptor is never read.
func (s *pollerSignal) waitUntil(isDone func() bool) (isOpen bool) {
	return s.poller.Read(func(uintptr) bool { return isDone() }) == nil
}

func (s *pollerSignal) close() { _ = s.file.Close() }
