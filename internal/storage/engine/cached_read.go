package engine

import (
	"runtime"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// readBlock is file.ReadAt. It reads data in the page cache with a system call that cannot block, and of which the Go
// scheduler is not told. An ordinary one wakes the scheduler's monitor thread, which on a lightly loaded node costs ten
// times as much as the read (journal/write-buffer.md).
func readBlock(file vfs.File, buffer []byte, offset int64) (int, error) {
	vector := unix.Iovec{Base: unsafe.SliceData(buffer)}
	vector.SetLen(len(buffer))
	size, _, errno := unix.RawSyscall6(
		unix.SYS_PREADV2, file.Fd(), uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
	runtime.KeepAlive(file)
	if errno == 0 && int(size) == len(buffer) {
		return len(buffer), nil
	}
	return file.ReadAt(buffer, offset)
}
