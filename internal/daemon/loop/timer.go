package loop

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// timer is a timerfd in Go's network poller. A time.Timer fires up to a millisecond late in an idle
// process, and moving it wakes a second thread.
type timer struct {
	fd     uintptr
	file   *os.File
	poller syscall.RawConn
}

func newTimer() (*timer, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	t := &timer{fd: uintptr(fd), file: os.NewFile(uintptr(fd), "timer")}
	t.poller, _ = t.file.SyscallConn() // It fails only for a nil file.
	return t, nil
}

// setDelay replaces the expiry. It must not be called after close.
func (t *timer) setDelay(delay time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(max(int64(delay), 1))} // Zero would disarm it.
	// It fails only for invalid arguments, and never blocks.
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, t.fd, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

// runUntilClosed calls fire once at the start and after every expiry. The poller is edge-triggered and each
// expiry is an edge, so the descriptor is never read.
func (t *timer) runUntilClosed(fire func()) {
	_ = t.poller.Read(func(uintptr) bool { // The error is that of close.
		fire()
		return false
	})
}

func (t *timer) close() { _ = t.file.Close() }
