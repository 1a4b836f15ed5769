package kv

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// unitReader divides the history of a shard into units, one epoch at a time. A recorded transaction is a unit by itself,
// and a unitBuilder divides each run of changes between two of those.
type unitReader struct {
	image    *Image
	requests requestWindow
	changes  changeScanner
	// next is the first change of the next epoch, unless its epoch is zero.
	next change
	// lastVersion is at least that of every command.
	lastVersion base.Version
	// listsRewinds is set once the history is known to have a changeRewind for each command of a restore or a revert.
	listsRewinds bool
	// The units through mergedVersion are one, because they may include a revert whose request IDs have expired.
	mergedVersion base.Version
	// commits are those of commitEpoch, by the index of their entry.
	commits     map[base.LogIndex][]transaction.Commit
	commitEpoch base.Epoch
	// laterCommits follow those.
	laterCommits commitScanner
}

// segment is a recorded transaction, or a run of other changes.
type segment struct {
	transaction *command.Reapplication
	builder     *unitBuilder
	// lastVersion is that of the last entry that a run can include, and lastOldVersion the highest that it has reapplied.
	lastVersion, lastOldVersion base.Version
	requests                    []command.RequestRecord
}

func openUnitReader(image *Image, firstEpoch base.Epoch, lastVersion base.Version) (_ *unitReader, err error) {
	if err := image.record.checkReadable(firstEpoch); err != nil {
		return nil, err
	}
	r := &unitReader{
		image: image, lastVersion: lastVersion, requests: requestWindow{image: image, maxCount: maxWindowRequestCount},
		changes: makeChangeScanner(image.view, &image.record, firstEpoch),
	}
	r.changes.includesConditions = true
	r.next, _, err = r.changes.readNext()
	return r, err
}

func (r *unitReader) hasMore() bool { return r.next.epoch != 0 }

// readEpoch returns the items of the next epoch, ordered by unit.
func (r *unitReader) readEpoch() (items []removalItem, _ error) {
	first := r.next
	if first.version == 0 {
		return nil, schema.MakeRecordError([]byte{byte(schema.KindChanges)})
	}
	mayLackRewinds := !r.listsRewinds && !first.listsRewinds
	segments, rewindRequests, err := r.readSegments()
	if err != nil {
		return nil, err
	}
	requests, err := r.requests.takeRequests(first.epoch)
	if err != nil {
		return nil, err
	}
	assignRequests(segments, addExpiredRequests(requests, rewindRequests), first.version)
	if mayLackRewinds && r.mergedVersion == 0 && r.image.record.clock.hasExpiredPeriod() && segments[0].lacksRequest() {
		if r.mergedVersion, err = r.findMergedVersion(segments); err != nil {
			return nil, err
		}
	}
	lastWriters := findLastWriters(segments)
	for index := range segments {
		items = append(items, segments[index].listItems(func(key []byte) (isEarlier, isLater bool) {
			writers, isWritten := lastWriters[string(key)]
			return isWritten && writers.first < index, writers.last > index
		})...)
	}
	for index := range items {
		if item := &items[index]; item.unit <= r.mergedVersion {
			item.unit, item.isMerged, item.singleWrite = r.mergedVersion, true, 0
		}
		items[index].epoch = first.epoch
	}
	return items, nil
}

// readSegments reads the changes of the next epoch. The first segment is a run.
func (r *unitReader) readSegments() (segments []segment, rewindRequests []command.RequestRecord, err error) {
	first := r.next
	var recordedKeys [][]byte
	for r.next.epoch == first.epoch {
		r.listsRewinds = r.listsRewinds || r.next.provesListedRewinds()
		switch last := len(segments) - 1; {
		case r.next.isRecorded:
			if r.next.kind == changeWrite && len(r.next.key) > 0 {
				recordedKeys = append(recordedKeys, r.next.key)
			}
		case r.next.kind == changeRewind:
			request, err := decodeRewindRequest(r.next.key)
			if err != nil {
				return nil, nil, err
			}
			rewindRequests = append(rewindRequests, request)
		case r.next.kind >= changeTransaction:
			transactions, err := r.decodeTransactions(r.next, recordedKeys)
			if err != nil {
				return nil, nil, err
			}
			recordedKeys = recordedKeys[:0]
			for _, transaction := range transactions {
				segments[last].lastVersion = transaction.Version - 1
				segments = append(segments, segment{transaction: transaction})
			}
		case last < 0 || segments[last].builder == nil:
			segments = append(segments, segment{builder: newUnitBuilder()})
			fallthrough
		default:
			segments[len(segments)-1].addChange(r.next, first.version)
		}
		if r.next, _, err = r.changes.readNext(); err != nil {
			return nil, nil, err
		}
	}
	segments[len(segments)-1].lastVersion = r.computeVersionBefore(r.next)
	return segments, rewindRequests, nil
}

// decodeTransactions takes a changeTransaction, a changeParts or a changePlainCommand. The last needs the keys that it has written.
func (r *unitReader) decodeTransactions(c change, keys [][]byte) (transactions []*command.Reapplication, _ error) {
	if c.kind == changePlainCommand {
		transaction, err := decodePlainCommand(c.key, keys)
		return append(transactions, transaction), err
	}
	if c.kind == changeTransaction {
		if transaction, err := command.DecodeReapplication(c.key); err == nil {
			return append(transactions, transaction), nil
		}
		return nil, schema.MakeRecordError([]byte{byte(schema.KindChanges)})
	}
	if r.commitEpoch != c.epoch {
		if err := r.loadCommits(c.epoch); err != nil {
			return nil, err
		}
	}
	index, _ := binary.Uvarint(c.key)
	for _, commit := range r.commits[base.LogIndex(index)] {
		part, err := commit.Export(r.image.record.Shard)
		if err != nil {
			return nil, schema.MakeRecordError([]byte{byte(schema.KindCommit)})
		}
		transactions = append(transactions, part)
	}
	return transactions, nil
}

func (r *unitReader) loadCommits(epoch base.Epoch) error {
	if r.commitEpoch == 0 || epoch < r.commitEpoch { // findMergedVersion reads ahead.
		r.laterCommits = makeCommitScanner(r.image.view, &r.image.record, epoch)
	}
	r.commits, r.commitEpoch = map[base.LogIndex][]transaction.Commit{}, epoch
	for {
		next, found, err := r.laterCommits.readNextThrough(epoch)
		if !found {
			return err
		}
		if next.getKind() != commitRecordPart || next.getEpoch() < epoch {
			continue
		}
		commit, err := next.decodeCommit()
		if err != nil {
			return err
		}
		r.commits[commit.Position.Index] = append(r.commits[commit.Position.Index], commit)
	}
}

// computeVersionBefore takes the first change of an epoch, or the zero value. That epoch may be the one of the promotion's
// marker, whose version is of the new generation.
func (r *unitReader) computeVersionBefore(first change) base.Version {
	if first.epoch == 0 {
		return r.lastVersion
	}
	return min(r.lastVersion, first.version-1)
}

// findMergedVersion returns the end of the first run that proves listed rewinds. segments are those of the last epoch read.
func (r *unitReader) findMergedVersion(segments []segment) (base.Version, error) {
	if r.listsRewinds {
		return segments[0].lastVersion, nil
	}
	scanner, previous, isProven := r.changes, segments[0].builder.epoch, false
	for next := r.next; next.epoch != 0; {
		if next.epoch != previous && (isProven || next.listsRewinds) {
			return r.computeVersionBefore(next), nil
		}
		if next.kind == changePlainCommand {
			return readPlainCommandVersion(next.key) - 1, nil
		}
		if next.kind == changeTransaction || next.kind == changeParts {
			transactions, err := r.decodeTransactions(next, nil)
			if len(transactions) == 0 {
				return r.lastVersion, err
			}
			return transactions[0].Version - 1, err
		}
		previous, isProven = next.epoch, isProven || next.provesListedRewinds()
		var err error
		if next, _, err = scanner.readNext(); err != nil {
			return 0, err
		}
	}
	return r.lastVersion, nil
}

// addChange takes a run. epochVersion is that of the first entry in the epoch.
func (s *segment) addChange(c change, epochVersion base.Version) {
	if s.builder.addChange(c); len(c.key) == 0 && c.version < epochVersion {
		s.lastOldVersion = max(s.lastOldVersion, c.version)
		s.builder.isInexact = true
	}
}

// lacksRequest reports whether the run s has a write without a request ID, which may have been that of a revert.
func (s *segment) lacksRequest() bool {
	return slices.ContainsFunc(s.builder.writerVersions, func(version base.Version) bool {
		_, isFound := slices.BinarySearchFunc(s.requests, version, func(request command.RequestRecord, version base.Version) int {
			return cmp.Compare(request.Result.Version, version)
		})
		return !isFound
	})
}

// assignRequests gives each of requests to its run, and omits those of recorded transactions. epochVersion is that of the
// first entry in the epoch.
func assignRequests(segments []segment, requests []command.RequestRecord, epochVersion base.Version) {
	type execution struct {
		requestID string
		version   base.Version
	}
	isRecorded, runs, inexactRuns := map[execution]bool{}, []*segment(nil), []*segment(nil)
	for index := range segments {
		s := &segments[index]
		if s.builder == nil {
			for _, request := range s.transaction.Requests {
				isRecorded[execution{string(request.RequestID), request.Result.Version}] = true
			}
		} else if runs = append(runs, s); s.builder.isInexact {
			inexactRuns = append(inexactRuns, s)
		}
	}
	for _, request := range requests {
		version := request.Result.Version
		if isRecorded[execution{string(request.RequestID), version}] || request.Result.Parts != "" {
			continue
		}
		index, _ := slices.BinarySearchFunc(runs, version, func(run *segment, version base.Version) int { return cmp.Compare(run.lastVersion, version) })
		run := runs[min(index, len(runs)-1)]
		if version < epochVersion && len(inexactRuns) > 0 {
			index := slices.IndexFunc(inexactRuns, func(run *segment) bool { return version <= run.lastOldVersion })
			run = inexactRuns[(index+len(inexactRuns))%len(inexactRuns)]
		}
		run.requests = append(run.requests, request)
	}
}

// writerRange has the indexes of the first and the last segment that wrote a key.
type writerRange struct{ first, last int }

// findLastWriters returns nil for a single segment.
func findLastWriters(segments []segment) map[string]writerRange {
	if len(segments) == 1 {
		return nil
	}
	writers := map[string]writerRange{}
	addKey := func(key []byte, index int) {
		known, isWritten := writers[string(key)]
		if !isWritten {
			known.first = math.MaxInt
		}
		writers[string(key)] = writerRange{min(known.first, index), index}
	}
	for index, s := range segments {
		if s.builder != nil {
			for _, key := range s.builder.keys {
				addKey(key, index)
			}
			continue
		}
		for _, write := range s.transaction.Writes {
			if !write.IsCondition {
				addKey(write.Key, index)
			}
		}
	}
	return writers
}

// listItems takes a function that tells whether an earlier and a later segment of the epoch wrote key.
func (s *segment) listItems(findWriters func(key []byte) (isEarlier, isLater bool)) (items []removalItem) {
	if t := s.transaction; t != nil {
		for index := range t.Writes {
			items = append(items, removalItem{unit: t.Version, transaction: t, write: &t.Writes[index]})
		}
		for index := range t.Requests {
			items = append(items, removalItem{unit: t.Version, transaction: t, request: &t.Requests[index]})
		}
		if len(items) == 0 && t.Part.IsSet() {
			items = append(items, removalItem{unit: t.Version, transaction: t})
		}
		return items
	}
	items = s.builder.listItems(s.requests)
	for index := range items {
		item := &items[index]
		isEarlier, isLater := findWriters(item.key)
		if item.isReplaced = item.isReplaced || isEarlier && item.isCondition; isLater {
			item.intermediateVersion = item.version
		}
		if s.builder.isInexact {
			item.unit, item.version = s.lastVersion, s.lastVersion
		}
	}
	return items
}

// exportWrite returns the write or condition of item. location describes the value of a put, unless a record has that.
func (r *unitReader) exportWrite(item *removalItem, readsValue bool) (write command.ExportedWrite, location valueLocation, err error) {
	view, record := r.image.view, &r.image.record
	reader := pastReader{view, record, item.epoch + 1}
	switch {
	case item.write != nil && !needsValue(item.write, &item.transaction.Part):
		return *item.write, location, nil
	case item.write != nil:
		location, err = reader.locateWrittenValue(item.write.Key, item.write.Version, readsValue)
		if err == nil && location.Version == 0 {
			err = schema.MakeRecordError([]byte{byte(schema.KindUndo)})
		}
		write = *item.write
		write.Value = location.Body
		return write, location, err
	case item.isCondition:
		initial, err := pastReader{view, record, item.epoch}.locateValue(item.key)
		isAbsent := (item.isExpired || initial.Version == 0) && !item.isReplaced
		return command.ExportedWrite{Write: command.Write{Key: item.key}, Version: item.unit, IsCondition: true, IsAbsent: isAbsent}, location, err
	case item.intermediateVersion != 0:
		location, err = reader.locateWrittenValue(item.key, item.intermediateVersion, readsValue)
	default:
		location, err = reader.findValue(item.key, readsValue)
	}
	return command.ExportedWrite{
		Write:   command.Write{Key: item.key, Value: location.Body, Delete: location.Version == 0, Expiry: record.clock.expiry.describeExpiry(location.Expiry)},
		Version: cmp.Or(location.Version, item.version), SumOrigin: location.SumOrigin, IsUpdate: item.singleWrite == singleWriteIfVersion,
		// A delete leaves the intermediate value of an earlier put with its version.
		IsValueUnknown: item.isRepeated && item.intermediateVersion != 0 && location.Version != 0,
	}, location, err
}

// needsValue reports whether write is a put whose value a recorded transaction or a stored piece omits. A part has its values.
func needsValue(write *command.ExportedWrite, part *command.ExportedPart) bool {
	return !part.IsSet() && !write.IsCondition && !write.Delete && !write.IsOverwritten && len(write.Value) == 0
}
