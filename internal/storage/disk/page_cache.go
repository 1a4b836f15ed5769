package disk

import (
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadCached uses a system call that cannot block, and of which the Go scheduler is not told. An ordinary one wakes the
// scheduler's monitor thread, which on a lightly loaded node costs ten times as much as the read (journal/design/write-buffer.md).
func (f *directoryFile) ReadCached(buffer []byte, offset int64) bool {
	vector := unix.Iovec{Base: unsafe.SliceData(buffer)}
	vector.SetLen(len(buffer))
	size, _, errno := unix.RawSyscall6(
		unix.SYS_PREADV2, f.Fd(), uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
	runtime.KeepAlive(f)
	return errno == 0 && int(size) == len(buffer)
}

func (f *directoryFile) DisableReadahead() { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_RANDOM) }

// maxAdviceSize is the default read-ahead size of a device. Linux may ignore the rest of a larger FADV_WILLNEED.
const maxAdviceSize = 128 << 10

func (f *directoryFile) Prefetch(offset, size int64) {
	for end := offset + size; offset < end; offset += maxAdviceSize {
		_ = unix.Fadvise(int(f.Fd()), offset, min(end-offset, maxAdviceSize), unix.FADV_WILLNEED)
	}
}

func (f *directoryFile) StartWriteback(start, end int64) { StartWriteback(f.File, start, end) }

// StartWriteback does not wait, so it consumes no write error. Sync still reports that.
func StartWriteback(file *os.File, start, end int64) {
	start -= start % BlockSize
	_ = unix.SyncFileRange(int(file.Fd()), start, end-end%BlockSize-start, unix.SYNC_FILE_RANGE_WRITE)
}
