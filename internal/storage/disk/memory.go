package disk

import (
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
)

// Operation classifies the calls that a Memory can fail.
type Operation uint8

const (
	// OperationRead reads a file.
	OperationRead Operation = iota
	// OperationWrite writes a file. A failed write changes nothing.
	OperationWrite
	// OperationSync syncs a file or the directory. A failed sync leaves the changes unsynced.
	OperationSync
	// OperationRename creates, renames or removes a file.
	OperationRename
)

// Memory is a deterministic FS for tests and simulation.
type Memory struct {
	mutex  sync.Mutex
	random *rand.Rand
	// listing is syncedListing after unsyncedChanges.
	listing, syncedListing map[string]*inode
	unsyncedChanges        []listingChange
	crashCount             int // handles from before a crash are closed
	fault                  func(Operation) error
}

// listingChange removes oldName and binds newName to file. Either name may be empty.
type listingChange struct {
	oldName, newName string
	file             *inode
}

func (c listingChange) applyTo(listing map[string]*inode) {
	delete(listing, c.oldName)
	if c.newName != "" {
		listing[c.newName] = c.file
	}
}

// NewMemory returns an empty file system that takes all its decisions from random.
func NewMemory(random *rand.Rand) *Memory {
	return &Memory{random: random, listing: map[string]*inode{}, syncedListing: map[string]*inode{}}
}

// SetFault installs a function that decides the error of each later operation. Nil removes it.
func (m *Memory) SetFault(fault func(Operation) error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.fault = fault
}

// SuspendFault removes the function of SetFault until the result is called.
func (m *Memory) SuspendFault() (resume func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	fault := m.fault
	m.fault = nil
	return func() { m.SetFault(fault) }
}

// Crash simulates a power loss. It keeps a random prefix of the unsynced directory changes and a random
// subset of the unsynced sectors, closes every open file and removes the fault function.
func (m *Memory) Crash() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.syncChanges(m.random.IntN(len(m.unsyncedChanges) + 1))
	m.listing, m.fault = maps.Clone(m.syncedListing), nil
	for _, name := range slices.Sorted(maps.Keys(m.listing)) {
		m.listing[name].crash(m.random)
	}
	m.crashCount++
}

// Clone returns a synced copy of the current contents, which shares the source of randomness.
func (m *Memory) Clone() *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clone := NewMemory(m.random)
	for name, file := range m.listing {
		file.isShared = true
		clone.listing[name] = &inode{data: file.data, syncedSize: len(file.data), isShared: true}
	}
	clone.syncedListing = maps.Clone(clone.listing)
	return clone
}

// CloneSynced returns what a power loss that drops every unsynced change would leave.
func (m *Memory) CloneSynced() *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clone := NewMemory(m.random)
	for name, file := range m.syncedListing {
		clone.listing[name] = file.cloneSynced()
	}
	clone.syncedListing = maps.Clone(clone.listing)
	return clone
}

// FlipBit inverts one bit of a file.
func (m *Memory) FlipBit(name string, bitIndex int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.listing[name].getWritableData()[bitIndex/8] ^= 1 << (bitIndex % 8)
}

// FlipRandomBit inverts one bit of a random nonzero byte of a random file. It reports whether there was one.
func (m *Memory) FlipRandomBit() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	names := slices.Sorted(maps.Keys(m.listing))
	for _, nameIndex := range m.random.Perm(len(names)) {
		data := m.listing[names[nameIndex]].getWritableData()
		var offsets []int
		for offset, value := range data {
			if value != 0 {
				offsets = append(offsets, offset)
			}
		}
		if len(offsets) > 0 {
			data[offsets[m.random.IntN(len(offsets))]] ^= 1 << m.random.IntN(8)
			return true
		}
	}
	return false
}

// syncChanges makes the first count unsyncedChanges durable, and discards the others.
func (m *Memory) syncChanges(count int) {
	for _, change := range m.unsyncedChanges[:count] {
		change.applyTo(m.syncedListing)
	}
	m.unsyncedChanges = nil
}

func (m *Memory) checkFault(operation Operation) error {
	if m.fault == nil {
		return nil
	}
	return m.fault(operation)
}

func (m *Memory) findFile(name string) (*inode, error) {
	if file := m.listing[name]; file != nil {
		return file, nil
	}
	return nil, fmt.Errorf("%s: %w", name, fs.ErrNotExist)
}

func (m *Memory) changeListing(oldName, newName string, file *inode) error {
	if err := m.checkFault(OperationRename); err != nil {
		return err
	}
	change := listingChange{oldName, newName, file}
	change.applyTo(m.listing)
	m.unsyncedChanges = append(m.unsyncedChanges, change)
	return nil
}

// CreateFile implements FS.
func (m *Memory) CreateFile(name string) (File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	file := &inode{}
	if err := m.changeListing("", name, file); err != nil {
		return nil, err
	}
	return &memoryFile{memory: m, inode: file, crashCount: m.crashCount}, nil
}

// OpenFile implements FS.
func (m *Memory) OpenFile(name string) (File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	file, err := m.findFile(name)
	if err != nil {
		return nil, err
	}
	return &memoryFile{memory: m, inode: file, crashCount: m.crashCount}, nil
}

// ListFiles implements FS.
func (m *Memory) ListFiles() ([]string, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Sorted(maps.Keys(m.listing)), nil
}

// RenameFile implements FS.
func (m *Memory) RenameFile(oldName, newName string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	file, err := m.findFile(oldName)
	if err != nil {
		return err
	}
	return m.changeListing(oldName, newName, file)
}

// RemoveFile implements FS.
func (m *Memory) RemoveFile(name string) error { return m.RenameFile(name, "") }

// SyncDirectory implements FS.
func (m *Memory) SyncDirectory() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.checkFault(OperationSync); err != nil {
		return err
	}
	m.syncChanges(len(m.unsyncedChanges))
	return nil
}

// Close implements FS. The file system stays usable, as it would be for a restarted process.
func (m *Memory) Close() error { return nil }
