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
	// listings holds the durable directory, then the directory after each unsynced change.
	listings   []map[string]*inode
	crashCount int // handles from before a crash are closed
	fault      func(Operation) error
}

// NewMemory returns an empty file system that takes all its decisions from random.
func NewMemory(random *rand.Rand) *Memory {
	return &Memory{random: random, listings: []map[string]*inode{{}}}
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
	listing := m.listings[m.random.IntN(len(m.listings))]
	for _, name := range slices.Sorted(maps.Keys(listing)) {
		listing[name].crash(m.random)
	}
	m.listings, m.fault = []map[string]*inode{listing}, nil
	m.crashCount++
}

// Clone returns a synced copy of the current contents, which shares the source of randomness.
func (m *Memory) Clone() *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clone := NewMemory(m.random)
	for name, file := range m.getListing() {
		file.isShared = true
		clone.listings[0][name] = &inode{data: file.data, syncedSize: len(file.data), isShared: true}
	}
	return clone
}

// CloneSynced returns what a power loss that drops every unsynced change would leave.
func (m *Memory) CloneSynced() *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clone := NewMemory(m.random)
	for name, file := range m.listings[0] {
		clone.listings[0][name] = file.cloneSynced()
	}
	return clone
}

// FlipBit inverts one bit of a file.
func (m *Memory) FlipBit(name string, bitIndex int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.getListing()[name].getWritableData()[bitIndex/8] ^= 1 << (bitIndex % 8)
}

// FlipRandomBit inverts one bit of a random nonzero byte of a random file. It reports whether there was one.
func (m *Memory) FlipRandomBit() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	names := slices.Sorted(maps.Keys(m.getListing()))
	for _, nameIndex := range m.random.Perm(len(names)) {
		data := m.getListing()[names[nameIndex]].getWritableData()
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

func (m *Memory) getListing() map[string]*inode { return m.listings[len(m.listings)-1] }

func (m *Memory) checkFault(operation Operation) error {
	if m.fault == nil {
		return nil
	}
	return m.fault(operation)
}

func (m *Memory) findFile(name string) (*inode, error) {
	if file := m.getListing()[name]; file != nil {
		return file, nil
	}
	return nil, fmt.Errorf("%s: %w", name, fs.ErrNotExist)
}

// changeListing removes oldName and binds newName to file. Either name may be empty.
func (m *Memory) changeListing(oldName, newName string, file *inode) error {
	if err := m.checkFault(OperationRename); err != nil {
		return err
	}
	listing := maps.Clone(m.getListing())
	delete(listing, oldName)
	if newName != "" {
		listing[newName] = file
	}
	m.listings = append(m.listings, listing)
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
	return slices.Sorted(maps.Keys(m.getListing())), nil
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
	m.listings = []map[string]*inode{m.getListing()}
	return nil
}

// Close implements FS. The file system stays usable, as it would be for a restarted process.
func (m *Memory) Close() error { return nil }
