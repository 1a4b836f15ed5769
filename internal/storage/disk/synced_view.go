package disk

import (
	"maps"
	"slices"
)

// SyncedView is a Memory.CloneSynced for a reader. It copies a file when that is first opened, so the reader must open
// all its files before the source changes.
type SyncedView struct {
	*Memory
	source  *Memory
	lookups []fileLookup
	// hasListed is set by ListFiles.
	hasListed bool
}

// fileLookup is the first OpenFile of a name. original and copied are nil if the file did not exist.
type fileLookup struct {
	name             string
	original, copied *inode
	changeCount      int
}

// NewSyncedView returns a view of what a power loss that drops every unsynced change would leave.
func (m *Memory) NewSyncedView() *SyncedView { return &SyncedView{Memory: NewMemory(nil), source: m} }

// OpenFile implements FS.
func (v *SyncedView) OpenFile(name string) (File, error) {
	v.source.mutex.Lock()
	defer v.source.mutex.Unlock()
	if v.listing[name] == nil {
		lookup := fileLookup{name: name, original: v.source.syncedListing[name]}
		if lookup.original != nil {
			lookup.copied, lookup.changeCount = lookup.original.cloneSynced(), lookup.original.changeCount
			v.listing[name] = lookup.copied
		}
		v.lookups = append(v.lookups, lookup)
	}
	return v.Memory.OpenFile(name)
}

// ListFiles implements FS.
func (v *SyncedView) ListFiles() ([]string, error) {
	v.source.mutex.Lock()
	defer v.source.mutex.Unlock()
	v.hasListed = true
	return slices.Sorted(maps.Keys(v.source.syncedListing)), nil
}

// IsCurrent reports whether a new view is known to give the same result for every call so far.
func (v *SyncedView) IsCurrent() bool {
	v.source.mutex.Lock()
	defer v.source.mutex.Unlock()
	return !v.hasListed && !slices.ContainsFunc(v.lookups, func(lookup fileLookup) bool {
		file := v.source.syncedListing[lookup.name]
		return file != lookup.original ||
			file != nil && (file.syncedSize != lookup.copied.syncedSize || lookup.copied.wasRead && file.changeCount != lookup.changeCount)
	})
}
