package kv

import (
	"cmp"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// The history has only the value that each epoch left in a key. A command whose write was replaced within its epoch is
// therefore whole only together with the command that replaced it. A unit is a set of commands of one epoch that are
// connected by common keys, which is the smallest that can be exported and put back by itself.

// removalItem is a key or a request ID of a unit.
type removalItem struct {
	// unit is the highest version in the unit, and version that of the last command which wrote key.
	unit, version base.Version
	epoch         base.Epoch
	key           []byte
	request       *command.RequestRecord
}

// unitBuilder divides the changes of one epoch into units.
type unitBuilder struct {
	// versions has an element for each command, in log order. parents is a disjoint-set forest of their indexes, in
	// which the last command of a unit is its root.
	versions []base.Version
	parents  []int
	// keys are distinct, and lastWriters has the index of the last command that wrote each.
	keys        [][]byte
	lastWriters map[string]int
	// listed is the last command. isVersionNamed is set if the last change had no key.
	listed         listedCommand
	isVersionNamed bool
	// isIndivisible makes the epoch one unit, because it is not known which writes and request IDs belong together.
	isIndivisible bool
}

func (u *unitBuilder) addChange(c change) {
	version := u.listed.version
	if len(c.key) == 0 {
		// A command.Reapplication writes older versions than that of its entry.
		u.isIndivisible, version = u.isIndivisible || !c.listsAllWrites || c.version < version, c.version
	} else if u.listed.keyCount == 1 && !u.isVersionNamed {
		version++
	}
	if version != u.listed.version {
		u.versions, u.parents, u.listed = append(u.versions, version), append(u.parents, len(u.parents)), listedCommand{version: version}
	}
	if u.isVersionNamed = len(c.key) == 0; u.isVersionNamed {
		return
	}
	u.listed.keyCount++
	writer := len(u.versions) - 1
	if previous, isKnown := u.lastWriters[string(c.key)]; isKnown {
		u.parents[u.findRoot(previous)] = writer
	} else {
		u.keys = append(u.keys, c.key)
	}
	u.lastWriters[string(c.key)] = writer
}

func (u *unitBuilder) findRoot(index int) int {
	for u.parents[index] != index {
		u.parents[index] = u.parents[u.parents[index]]
		index = u.parents[index]
	}
	return index
}

// listItems returns the keys and the requests of the epoch, ordered by unit.
func (u *unitBuilder) listItems(requests []command.RequestRecord) []removalItem {
	items := make([]removalItem, 0, len(u.keys)+len(requests))
	for _, key := range u.keys {
		writer := u.lastWriters[string(key)]
		items = append(items, removalItem{unit: u.versions[u.findRoot(writer)], version: u.versions[writer], key: key})
	}
	for index := range requests {
		request := &requests[index]
		item := removalItem{request: request, unit: request.Result.Version}
		switch writer, found := slices.BinarySearch(u.versions, item.unit); {
		case request.IsRewindEnd():
			*request = command.MakeRewindEnd(item.unit)
		case request.Rewind != nil || request.IsRestricted() || !found && !u.isIndivisible:
			continue // A restore has imported the record. Its write may be absent, so only another restore may bring it back.
		case !u.isIndivisible:
			item.unit = u.versions[u.findRoot(writer)]
		}
		items = append(items, item)
	}
	if !u.isIndivisible {
		slices.SortStableFunc(items, func(a, b removalItem) int { return cmp.Compare(a.unit, b.unit) })
	}
	return items
}

// maxWindowRequestCount bounds the memory of a requestWindow at about 60 MiB, unless one epoch has more request IDs.
const maxWindowRequestCount = 1 << 19

// requestWindow returns the rewinds and the request IDs of applied commands in epoch order. They are stored in the order of
// their IDs, so it scans them once for each range of epochs that fits in memory.
type requestWindow struct {
	image    *Image
	maxCount int
	// records are sorted by epoch, and are all that remain below the epoch end.
	records []command.RequestRecord
	end     base.Epoch
	// buffer is the array of records, which each scan reuses.
	buffer []command.RequestRecord
}

// takeRequests returns the records of epoch, which must exceed that of the previous call.
func (w *requestWindow) takeRequests(epoch base.Epoch) ([]command.RequestRecord, error) {
	if epoch >= w.end {
		if err := w.loadRequests(epoch); err != nil {
			return nil, err
		}
	}
	taken := slices.Clone(w.records[:w.countBefore(epoch+1)])
	w.records = w.records[len(taken):]
	return taken, nil
}

func (w *requestWindow) loadRequests(first base.Epoch) error {
	w.records, w.end = w.buffer[:0], base.MaxEpoch
	maxCount := w.maxCount
	for request, err := range w.image.IterateRequestsAndRewinds(first, base.MaxEpoch) {
		if err != nil {
			return err
		}
		if request.Epoch >= w.end || request.Result.Status != command.StatusApplied {
			continue
		}
		if len(w.records) == maxCount/16 { // Growth in small steps would allocate five times the final size.
			w.records = slices.Grow(w.records, maxCount-len(w.records))
		}
		if w.records = append(w.records, request.RequestRecord); len(w.records) >= maxCount {
			w.sortRecords()
			w.end = max(first+1, w.records[len(w.records)/2].Epoch)
			w.records = w.records[:w.countBefore(w.end)]
			maxCount = max(maxCount, 2*len(w.records))
		}
	}
	w.sortRecords()
	w.buffer = w.records
	return nil
}

func (w *requestWindow) sortRecords() {
	slices.SortFunc(w.records, func(a, b command.RequestRecord) int {
		return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Result.Version, b.Result.Version))
	})
}

func (w *requestWindow) countBefore(epoch base.Epoch) int {
	count, _ := slices.BinarySearchFunc(w.records, epoch, func(record command.RequestRecord, epoch base.Epoch) int {
		return cmp.Compare(record.Epoch, epoch)
	})
	return count
}
