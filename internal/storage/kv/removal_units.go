package kv

import (
	"cmp"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// Unless it records a transaction, the history has only the value that each epoch left in a key. A command whose write was replaced within its epoch is
// therefore whole only together with the command that replaced it. A unit is a set of commands of one epoch that are
// connected by common keys, which is the smallest that can be exported and put back by itself. A condition
// connects its command with the earlier writers of its key, so that no unit precedes its cause.

// removalItem is a key or a request ID of a unit.
type removalItem struct {
	// unit is the highest version in the unit, and version that of the last command which wrote key.
	unit, version base.Version
	epoch         base.Epoch
	key           []byte
	// isExpired is set, with isCondition, if the value that key had at the start of epoch has expired in it.
	isCondition, isExpired bool
	// isReplaced is set, with isCondition, if a later command of epoch wrote key in a unit that precedes this one.
	isReplaced bool
	request    *command.RequestRecord
	// intermediateVersion, unless it is zero, is that of the write, which a later segment of epoch has replaced.
	intermediateVersion base.Version
	// isRepeated is set if the last command which wrote key did so more than once.
	isRepeated bool
	// isMerged is set if the unit covers several epochs.
	isMerged bool
	// singleWrite is zero unless the unit is one command of that kind.
	singleWrite singleWriteKind
	// transaction is nil unless the history records the unit. write or request then points into it, unless it has neither, and key is nil.
	transaction *command.Reapplication
	write       *command.ExportedWrite
}

// isEmptyPart reports whether i stands for a part of a multi-tag transaction that has no key and no request ID.
func (i *removalItem) isEmptyPart() bool {
	return i.transaction != nil && i.write == nil && i.request == nil
}

// makePiece returns the unit of i without its contents.
func (i *removalItem) makePiece() command.Reapplication {
	piece := command.Reapplication{Version: i.unit}
	piece.IsCommand, piece.IsUnconditional = i.singleWrite != 0, i.singleWrite == singleWriteUnconditional
	if i.transaction != nil {
		piece.ReapplicationRules = i.transaction.ReapplicationRules
	}
	piece.Epoch, piece.IsMerged = i.epoch, piece.IsMerged || i.isMerged
	return piece
}

// unitBuilder divides a run of changes of one epoch into units.
type unitBuilder struct {
	epoch base.Epoch
	// writerVersions has those of versions whose command wrote a key.
	writerVersions []base.Version
	// versions has an element for each command, in log order. parents is a disjoint-set forest of their indexes, in
	// which the last command of a unit is its root.
	versions []base.Version
	parents  []int
	// keys are distinct, and lastWriters has the index of the last command that wrote each.
	keys        [][]byte
	lastWriters map[string]int
	// isRepeatedByKey has that field of a removalItem.
	isRepeatedByKey map[string]bool
	// singleWrites has, by its version, the kind of each command with one that no other command of its unit precedes.
	singleWrites map[base.Version]singleWriteKind
	// conditions have the index of their command.
	conditions []unitCondition
	// expiredKeys have expired before any command wrote them.
	expiredKeys map[string]bool
	// If its isInexact is set, the run is one unit, because it is not known which writes and request IDs belong together.
	commandTracker
}

// unitCondition is a key on which the command or the unit with index has a condition.
type unitCondition struct {
	index int
	key   string
}

func newUnitBuilder() *unitBuilder {
	return &unitBuilder{lastWriters: map[string]int{}, expiredKeys: map[string]bool{}, isRepeatedByKey: map[string]bool{}, singleWrites: map[base.Version]singleWriteKind{}}
}

// addChange omits an expiration, which the promoted shard repeats by itself.
func (u *unitBuilder) addChange(c change) {
	if u.epoch = c.epoch; u.trackChange(c) {
		u.versions, u.parents = append(u.versions, u.version), append(u.parents, len(u.parents))
	}
	previous, isWritten := u.lastWriters[string(c.key)]
	if c.kind == changeExpiration && !isWritten {
		u.expiredKeys[string(c.key)] = true
	}
	if len(c.key) == 0 || c.kind == changeExpiration || len(u.versions) == 0 {
		return
	}
	index := len(u.versions) - 1
	if isWritten {
		u.parents[u.findRoot(previous)] = index
	}
	if c.kind == changeCondition {
		u.conditions = append(u.conditions, unitCondition{index, string(c.key)})
		return
	}
	if !isWritten {
		u.keys, u.singleWrites[u.version] = append(u.keys, c.key), c.singleWrite
	} else {
		u.isRepeatedByKey[string(c.key)] = u.versions[previous] == u.version
	}
	if u.keyCount == 1 {
		u.writerVersions = append(u.writerVersions, u.version)
	}
	u.lastWriters[string(c.key)] = index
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
		items = append(items, removalItem{unit: u.versions[u.findRoot(writer)], version: u.versions[writer], key: key, isRepeated: u.isRepeatedByKey[string(key)]})
	}
	isListed := map[unitCondition]bool{}
	for _, condition := range u.conditions {
		condition.index = u.findRoot(condition.index)
		writer, isWritten := u.lastWriters[condition.key]
		if !isListed[condition] && (!isWritten || !u.isInexact && u.findRoot(writer) != condition.index) {
			isListed[condition] = true
			items = append(items, removalItem{
				unit: u.versions[condition.index], key: []byte(condition.key), isCondition: true, isExpired: u.expiredKeys[condition.key],
				isReplaced: isWritten && u.findRoot(writer) < condition.index,
			})
		}
	}
	keyItemCount := len(items)
	for index := range requests {
		request := &requests[index]
		item := removalItem{request: request, unit: request.Result.Version}
		switch writer, found := slices.BinarySearch(u.versions, item.unit); {
		case isReappliedRevertRewind(request):
			continue // The reapplication has also stored the original end, which alone identifies the revert in all shards.
		case request.IsRewindEnd():
			*request = command.MakeRewindEnd(request.Rewind, item.unit)
		case !request.IsImported && (request.IsRevertEnd() || request.IsRestoreEnd()):
		case request.Rewind != nil || request.IsImported || request.IsRestricted() || !found && !u.isInexact:
			continue // A restore has imported the record. Its write may be absent, so only another restore may bring it back.
		case !u.isInexact:
			item.unit = u.versions[u.findRoot(writer)]
		}
		items = append(items, item)
	}
	if !u.isInexact {
		orderRewindEnds(items[keyItemCount:])
		slices.SortStableFunc(items, func(a, b removalItem) int { return cmp.Compare(a.unit, b.unit) })
		u.markSingleWrites(items)
	}
	return items
}

// isReappliedRevertRewind reports whether request has a Rewind that listRevertRewinds has converted to the epochs of this site.
func isReappliedRevertRewind(request *command.RequestRecord) bool {
	return request.IsRewindEnd() && !request.IsImported && request.Rewind.First != 0 && request.Rewind.EndVersion != 0
}

// markSingleWrites sets that field of the items whose unit is one such command.
func (u *unitBuilder) markSingleWrites(items []removalItem) {
	for index := range items {
		if request := items[index].request; request != nil && request.Result.Version != items[index].unit {
			delete(u.singleWrites, items[index].unit) // orderRewindEnds has moved it.
		}
	}
	for index := range items {
		items[index].singleWrite = u.singleWrites[items[index].unit]
	}
}

// addExpiredRequests adds the elements of rewindRequests that remembered lacks. Both are of one epoch. Like remembered,
// the result is sorted by Result.Version.
func addExpiredRequests(remembered, rewindRequests []command.RequestRecord) []command.RequestRecord {
	if len(rewindRequests) == 0 {
		return remembered
	}
	isRemembered := map[base.Version]bool{}
	for index := range remembered {
		if request := &remembered[index]; request.IsRewindEnd() || request.IsResolvedEnd() || !request.IsImported && command.IsRewindRequestID(request.RequestID) {
			isRemembered[request.Result.Version] = true
		}
	}
	expired := slices.DeleteFunc(rewindRequests, func(request command.RequestRecord) bool { return isRemembered[request.Result.Version] })
	requests := append(remembered, expired...)
	slices.SortStableFunc(requests, func(a, b command.RequestRecord) int { return cmp.Compare(a.Result.Version, b.Result.Version) })
	return requests
}

// orderRewindEnds keeps the end of a restore or a revert from preceding one of its writes, whose unit can include a later
// command. The writes before such an end would count as the whole revert. requests is sorted by Result.Version, which the
// writes of a job share with its end.
func orderRewindEnds(requests []removalItem) {
	var lastUnit base.Version
	isEnd := func(item *removalItem) bool { return item.request.IsRevertEnd() || item.request.IsRestoreEnd() }
	for index, next := 0, 0; index < len(requests); index++ {
		item := &requests[index]
		for ; next < len(requests) && requests[next].request.Result.Version <= item.request.Result.Version; next++ {
			if write := &requests[next]; !isEnd(write) && command.IsRewindRequestID(write.request.RequestID) {
				lastUnit = max(lastUnit, write.unit)
			}
		}
		if isEnd(item) {
			item.unit = max(item.unit, lastUnit)
		}
	}
}

// maxWindowRequestCount bounds the memory of a requestWindow at about 30 MiB, unless one epoch has more request IDs.
const maxWindowRequestCount = 1 << 18

// requestWindow returns the rewinds and the request IDs of applied commands in epoch order. They are stored in the order of
// their IDs, so it scans those of the recent runs once for each range of epochs that fits in memory.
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
