package disk

import (
	"bytes"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
)

// inode is the content of a file of a Memory.
type inode struct {
	data       []byte
	syncedSize int
	// syncedSectors maps the offset of each sector with unsynced changes to its durable content.
	syncedSectors map[int]*[SectorSize]byte
	// isShared is set while an inode of another Memory may refer to data.
	isShared bool
}

// zeroSector is the durable content beyond the end of a file. It is never modified.
var zeroSector [SectorSize]byte

// getWritableData returns data, which no other inode refers to afterwards.
func (n *inode) getWritableData() []byte {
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

func (n *inode) write(data []byte, offset int) {
	end := offset + len(data)
	n.data = append(n.getWritableData(), make([]byte, max(0, end-len(n.data)))...)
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
	copy(n.data[offset:], data)
}

func (n *inode) sync() { n.syncedSize, n.syncedSectors = len(n.data), nil }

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
	read := func() { count, err = bytes.NewReader(f.inode.data).ReadAt(buffer, offset) }
	if err := f.run(OperationRead, read); err != nil {
		return 0, err
	}
	return count, err
}

func (f *memoryFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.run(OperationWrite, func() { f.inode.write(data, int(offset)) }); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (f *memoryFile) WriteDurably(data []byte, offset int64) error {
	if len(data)%BlockSize != 0 || offset%BlockSize != 0 {
		return fmt.Errorf("size=%d and offset=%d must be multiples of %d", len(data), offset, BlockSize)
	}
	if _, err := f.WriteAt(data, offset); err != nil {
		return err
	}
	return f.Sync()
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

func (f *memoryFile) ReadCached(buffer []byte, offset int64) bool {
	_, err := f.ReadAt(buffer, offset)
	return err == nil
}

func (*memoryFile) DisableReadahead()         {}
func (*memoryFile) Prefetch(_, _ int64)       {}
func (*memoryFile) StartWriteback(_, _ int64) {}
