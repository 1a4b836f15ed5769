package poller

import (
	"net"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// descriptor is a file descriptor outside Go's poller that any goroutine may use or close. The zero value is closed.
//
// No operation on it blocks, so its users make raw system calls. Ordinary ones notify the Go scheduler, which wakes the
// runtime's monitor thread when the process was idle.
type descriptor struct {
	mutex  sync.RWMutex
	number int
	isOpen bool
}

// adopt takes the results of a call that opens a descriptor, and returns err.
func (d *descriptor) adopt(number int, err error) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.number, d.isOpen = number, err == nil
	return err
}

// use keeps the descriptor open during operation, or returns net.ErrClosed.
func (d *descriptor) use(operation func(fd int) error) error {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if !d.isOpen {
		return net.ErrClosed
	}
	return operation(d.number)
}

func (d *descriptor) close() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isOpen {
		d.isOpen = false
		_ = unix.Close(d.number) // Linux frees the descriptor even after an error.
	}
}

// controlSet applies epoll_ctl to member, if d is an epoll set.
func (d *descriptor) controlSet(operation, member int, events uint32) error {
	return d.use(func(fd int) error {
		return os.NewSyscallError("epoll_ctl", unix.EpollCtl(fd, operation, member, &unix.EpollEvent{Events: events, Fd: int32(member)}))
	})
}

func duplicateDescriptor(fd uintptr) (int, error) {
	duplicate, err := unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0)
	return duplicate, os.NewSyscallError("fcntl", err)
}

// convertErrno returns nil for zero and for EAGAIN, which is a transfer of no bytes.
func convertErrno(call string, errno unix.Errno) error {
	if errno == 0 || errno == unix.EAGAIN {
		return nil
	}
	return os.NewSyscallError(call, errno)
}
