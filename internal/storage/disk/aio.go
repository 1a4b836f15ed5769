package disk

import (
	"errors"
	"io"
	"os"
	"runtime"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The constants and structures of linux/aio_abi.h, for little-endian processors.
const (
	aioCommandWrite = 1
	aioFlagEventFD  = 1
)

type aioRequest struct {
	_       uint64 // data
	_       uint32 // key
	_       uint32 // writeFlags
	command uint16
	_       int16 // priority
	fd      uint32
	buffer  uint64
	size    uint64
	offset  int64
	_       uint64
	flags   uint32
	eventFD uint32
}

type aioEvent struct {
	data, request uint64
	result, _     int64
}

// asyncWriter runs one direct write at a time through Linux AIO, and waits for it in Go's network
// poller. A blocking write would occupy a thread and wake the runtime's monitor thread, which costs more
// CPU than the write itself; see journal/design/write-path.md.
type asyncWriter struct {
	mutex   sync.Mutex
	context uintptr
	signal  *os.File
	poller  syscall.RawConn
	// step is advanceWrite, bound once.
	step func(uintptr) bool

	// The state of the current write.
	request     aioRequest
	requests    [1]*aioRequest
	event       aioEvent
	isSubmitted bool
	errno       syscall.Errno
}

func newAsyncWriter() (*asyncWriter, error) {
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	w := &asyncWriter{signal: os.NewFile(uintptr(fd), "aio")}
	w.step, w.requests[0] = w.advanceWrite, &w.request
	w.poller, err = w.signal.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, w.signal.Close())
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&w.context)), 0); errno != 0 {
		return nil, errors.Join(os.NewSyscallError("io_setup", errno), w.signal.Close())
	}
	return w, nil
}

// writeAt returns once the kernel has completed the write, including the flush that O_DSYNC implies.
func (w *asyncWriter) writeAt(file *os.File, data []byte, offset int64) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var pinner runtime.Pinner
	pinner.Pin(unsafe.SliceData(data))
	defer pinner.Unpin()
	w.request = aioRequest{
		command: aioCommandWrite, fd: uint32(file.Fd()), flags: aioFlagEventFD,
		buffer: uint64(uintptr(unsafe.Pointer(unsafe.SliceData(data)))), size: uint64(len(data)), offset: offset,
	}
	w.isSubmitted, w.errno = false, 0
	err := w.poller.Read(w.step)
	switch {
	case err != nil:
	case w.errno != 0:
		err = w.errno
	case w.event.result < 0:
		err = syscall.Errno(-w.event.result)
	case w.event.result != int64(len(data)):
		err = io.ErrShortWrite
	default:
		return nil
	}
	return &os.PathError{Op: "write", Path: file.Name(), Err: err}
}

// advanceWrite submits the write on its first call, and collects the result on a later one. The poller is
// edge-triggered and each completion is an edge, so the eventfd's counter is never read.
func (w *asyncWriter) advanceWrite(eventFD uintptr) (isDone bool) {
	if !w.isSubmitted {
		w.isSubmitted, w.request.eventFD = true, uint32(eventFD)
		_, _, w.errno = unix.RawSyscall(unix.SYS_IO_SUBMIT, w.context, 1, uintptr(unsafe.Pointer(&w.requests)))
		return w.errno != 0
	}
	var count uintptr
	count, _, w.errno = unix.RawSyscall6(unix.SYS_IO_GETEVENTS, w.context, 0, 1, uintptr(unsafe.Pointer(&w.event)), 0, 0)
	// Without an event, a pending signal turns the count of zero into EINTR.
	return count != 0 && w.errno != unix.EINTR
}

func (w *asyncWriter) close() error {
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, w.context, 0, 0) // It fails only for an invalid context.
	return w.signal.Close()
}
