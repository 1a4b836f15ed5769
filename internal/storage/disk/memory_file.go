package disk

import (
	"bytes"
	"cmp"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
)

// inode is the content of a file of a Memory.
type inode struct {
	data       []byte
	syncedSize int
	// syncedSectors maps the offset of each sector with unsynced changes to its durable content.
	syncedSectors map[int]*[SectorSize]byte
	// isShared is set while an inode of another Memory may refer to data.
	isShared bool
	// changeCount increases whenever the durable content may have changed.
	changeCount int
	// wasRead is set by the first read of data.
	wasRead bool
}

// zeroSector is the durable content beyond the end of a file. It is never modified.
var zeroSector [SectorSize]byte

// getWritableData returns data, which no other inode refers to afterwards.
func (n *inode) getWritableData() []byte {
	n.changeCount++
	if n.isShared {
		n.data, n.isShared = slices.Clone(n.data), false
	}
	return n.data
}

// cloneSynced returns an inode with the durable content.
func (n *inode) cloneSynced() *inode {
	n.isShared = true
	clone := &inode{data: n.data, syncedSize: n.syncedSize, isShared: true}
	for start, sector := range n.syncedSectors {
		copy(clone.getWritableData()[start:], sector[:])
	}
	clone.data = clone.data[:n.syncedSize]
	return clone
}

// saveSyncedSectors precedes a write from offset up to end that a crash may lose.
func (n *inode) saveSyncedSectors(offset, end int) {
	if n.syncedSectors == nil {
		n.syncedSectors = map[int]*[SectorSize]byte{}
	}
	for start := offset - offset%SectorSize; start < end; start += SectorSize {
		switch {
		case n.syncedSectors[start] != nil:
		case start >= n.syncedSize:
			n.syncedSectors[start] = &zeroSector
		default:
			n.syncedSectors[start] = new([SectorSize]byte)
			copy(n.syncedSectors[start][:], n.data[start:])
		}
	}
}

func (n *inode) writeData(data []byte, offset int) {
	n.data = append(n.getWritableData(), make([]byte, max(0, offset-len(n.data)))...)
	overwrittenSize := copy(n.data[offset:], data)
	n.data = append(n.data, data[overwrittenSize:]...)
}

func (n *inode) sync() {
	n.syncedSize, n.syncedSectors = len(n.data), nil
	n.changeCount++
}

func (n *inode) crash(random *rand.Rand) {
	if len(n.syncedSectors) == 0 {
		return
	}
	dropProbability := []float64{0, 0.1, 0.5, 1}[random.IntN(4)]
	for _, start := range slices.Sorted(maps.Keys(n.syncedSectors)) {
		if sector := n.syncedSectors[start]; random.Float64() < dropProbability {
			copy(n.getWritableData()[start:], sector[:])
		}
	}
	if random.Float64() < dropProbability {
		size := n.syncedSize + random.IntN(len(n.data)-n.syncedSize+1)
		n.data = n.data[:max(n.syncedSize, size-size%SectorSize)]
	}
	n.sync()
}

type memoryFile struct {
	memory     *Memory
	inode      *inode
	crashCount int
	closed     bool
	// cachedReadCount counts the calls of ReadCached.
	cachedReadCount atomic.Uint32
}

// run calls action under the file system's mutex, unless the operation fails.
func (f *memoryFile) run(operation Operation, action func()) error {
	f.memory.mutex.Lock()
	defer f.memory.mutex.Unlock()
	if f.closed || f.crashCount != f.memory.crashCount {
		return fs.ErrClosed
	}
	if err := f.memory.checkFault(operation); err != nil {
		return err
	}
	action()
	return nil
}

func (f *memoryFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	read := func() {
		f.inode.wasRead = true
		count, err = bytes.NewReader(f.inode.data).ReadAt(buffer, offset)
	}
	if err := f.run(OperationRead, read); err != nil {
		return 0, err
	}
	return count, err
}

func (f *memoryFile) WriteAt(data []byte, offset int64) (int, error) {
	write := func() {
		f.inode.saveSyncedSectors(int(offset), int(offset)+len(data))
		f.inode.writeData(data, int(offset))
	}
	if err := f.run(OperationWrite, write); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (f *memoryFile) WriteDurably(data []byte, offset int64) error {
	if len(data)%BlockSize != 0 || offset%BlockSize != 0 {
		return fmt.Errorf("size=%d and offset=%d must be multiples of %d", len(data), offset, BlockSize)
	}
	var syncErr error
	writeErr := f.run(OperationWrite, func() {
		if syncErr = f.memory.checkFault(OperationSync); syncErr != nil {
			f.inode.saveSyncedSectors(int(offset), int(offset)+len(data))
		}
		if f.inode.writeData(data, int(offset)); syncErr == nil {
			f.inode.sync()
		}
	})
	return cmp.Or(writeErr, syncErr)
}

func (f *memoryFile) Sync() error { return f.run(OperationSync, f.inode.sync) }

func (f *memoryFile) GetSize() (size int64, err error) {
	err = f.run(OperationRead, func() { size = int64(len(f.inode.data)) })
	return size, err
}

func (f *memoryFile) Close() error {
	f.closed = true
	return nil
}

func (f *memoryFile) Allocate(size int64) error {
	return f.WriteDurably(MakeAlignedBuffer(int(size)), 0)
}

// cacheMissInterval makes every test run the code for data that is not in the page cache too.
const cacheMissInterval = 16

func (f *memoryFile) ReadCached(buffer []byte, offset int64) bool {
	if f.cachedReadCount.Add(1)%cacheMissInterval == 0 {
		return false
	}
	_, err := f.ReadAt(buffer, offset)
	return err == nil
}

func (*memoryFile) DisableReadahead()         {}
func (*memoryFile) Prefetch(_, _ int64)       {}
func (*memoryFile) StartWriteback(_, _ int64) {}
