package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

const (
	// locateInterval is the pause before each search for the keys of damaged files.
	locateInterval = time.Second
	// Files whose damage persists are searched again after these intervals.
	tableRecheckInterval = 10 * time.Second
	blobRecheckInterval  = time.Minute
)

// damageTracker records which files are damaged, and which keys that makes unreadable.
type damageTracker struct {
	logger *slog.Logger
	// isPolled is set by the first TakeDamage.
	isPolled atomic.Bool
	// rangeMutex is held while a table is searched or a range is replaced, so that no result is outdated.
	rangeMutex sync.Mutex

	mutex sync.Mutex // Guards the fields below, and those of each damagedFile.
	files map[string]*damagedFile
	keys  [][]byte
}

type damagedFile struct {
	// offsets are those of the damaged blocks. Only a new one starts a search.
	offsets     map[int64]bool
	isSearchDue bool
	searchedAt  time.Time
	// isBlockingCompaction means that a compaction has failed on this blob file since searchedAt.
	isBlockingCompaction bool
	// blobID is set when a rewrite of the blob file is refused.
	blobID uint64
	// ranges are the unreadable parts of a table.
	ranges []KeyRange
}

// blobDamageError matches ErrCorrupt, but not Pebble's own corruption error. See blobFile.
type blobDamageError struct {
	name   string
	offset int64
}

func (e blobDamageError) Unwrap() error { return ErrCorrupt }

func (e blobDamageError) Error() string {
	return fmt.Sprintf("%s: file %s is unreadable at offset=%d", ErrCorrupt, e.name, e.offset)
}

func (t *damageTracker) recordBlobDamage(name string, offset int64) error {
	t.recordDamage(name, offset)
	return blobDamageError{name, offset}
}

// recordDamage takes an offset of zero if the position is unknown.
func (t *damageTracker) recordDamage(name string, offset int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.files[name] == nil {
		t.logger.Error("found a damaged file", "file", name, "offset", offset)
		t.files[name] = &damagedFile{offsets: map[int64]bool{}}
	}
	if file := t.files[name]; !file.offsets[offset] {
		file.offsets[offset], file.isSearchDue = true, true
	}
}

func (t *damageTracker) recordFailedCompaction(err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if cause, isBlob := errors.AsType[blobDamageError](err); isBlob {
		t.files[cause.name].isBlockingCompaction = true
	}
}

// takeDueFiles maps the files that need a search to whether they block a compaction.
func (t *damageTracker) takeDueFiles() map[string]bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	due := map[string]bool{}
	for name, file := range t.files {
		age := time.Since(file.searchedAt)
		isPersistent := len(file.ranges) > 0 && age > tableRecheckInterval || file.isBlockingCompaction && age > blobRecheckInterval
		if file.isSearchDue || isPersistent {
			due[name] = file.isBlockingCompaction
			file.isSearchDue, file.isBlockingCompaction, file.searchedAt = false, false, time.Now()
		}
	}
	return due
}

func (e *pebbleEngine) TakeDamage() Damage {
	t := &e.damage
	t.isPolled.Store(true)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	damage := Damage{Keys: t.keys, FileCount: len(t.files)}
	for _, name := range slices.Sorted(maps.Keys(t.files)) {
		damage.Ranges = append(damage.Ranges, t.files[name].ranges...)
	}
	t.keys = nil
	return damage
}

// locateDamage translates damaged files into keys and ranges.
func (e *pebbleEngine) locateDamage(ctx context.Context) error {
	var blobNames []string
	isCompactionBlocked := false
	for name, isBlocking := range e.damage.takeDueFiles() {
		if filepath.Ext(name) == blobExtension {
			blobNames, isCompactionBlocked = append(blobNames, name), isCompactionBlocked || isBlocking
		} else if err := e.locateTableDamage(name); err != nil {
			return err
		}
	}
	if len(blobNames) == 0 {
		return nil
	}
	keyCount, err := e.locateBlobDamage(ctx, blobNames)
	if err != nil { // A damaged table may be in the way. The next read or scrub of the files starts another search.
		e.damage.forgetOffsets(blobNames)
		return err
	}
	if keyCount == 0 && isCompactionBlocked {
		return e.evacuateBlobFiles(ctx, blobNames)
	}
	return nil
}

func (t *damageTracker) forgetOffsets(names []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, name := range names {
		clear(t.files[name].offsets)
	}
}

// locateTableDamage sets the ranges of a table. After ReplaceRange, several virtual tables can share its file.
func (e *pebbleEngine) locateTableDamage(name string) error {
	e.damage.rangeMutex.Lock()
	defer e.damage.rangeMutex.Unlock()
	levels, err := e.db.SSTables()
	if err != nil {
		return err
	}
	var ranges []KeyRange
	for _, table := range slices.Concat(levels...) {
		if table.BackingSSTNum.String()+tableExtension != name {
			continue
		}
		bounds := KeyRange{bytes.Clone(table.Smallest.UserKey), MakeSuccessor(table.Largest.UserKey)}
		switch unreadable, err := e.findUnreadableRange(name, bounds); {
		case isCorruption(err):
			ranges = append(ranges, unreadable)
		case ignoreDeletedFile(err) != nil:
			return err
		}
	}
	e.damage.mutex.Lock()
	defer e.damage.mutex.Unlock()
	e.damage.files[name].ranges = ranges
	return nil
}

// findUnreadableRange returns a corruption error and the part of bounds that it concerns. The part includes the
// intact key at each side, because an iterator that reaches such a key loads the adjacent block.
func (e *pebbleEngine) findUnreadableRange(name string, bounds KeyRange) (KeyRange, error) {
	table, err := e.openTable(name)
	if err != nil {
		return bounds, err
	}
	defer table.reader.Close()
	for _, extent := range table.sharedBlocks {
		if err := table.checkBlock(extent); err != nil {
			return bounds, err
		}
	}
	unreadable := KeyRange{bytes.Clone(bounds.Start), bytes.Clone(bounds.End)}
	iterator, err := table.reader.NewIter(sstable.NoTransforms, bounds.Start, bounds.End, sstable.DebugHandlesBlobContext)
	if err != nil {
		return bounds, err
	}
	defer iterator.Close()
	for item := iterator.SeekGE(bounds.Start, 0); item != nil; item = iterator.Next() {
		unreadable.Start = append(unreadable.Start[:0], item.K.UserKey...)
	}
	if err = iterator.Error(); err != nil {
		for item := iterator.SeekLT(bounds.End, 0); item != nil; item = iterator.Prev() {
			unreadable.End = append(append(unreadable.End[:0], item.K.UserKey...), 0)
		}
	}
	return unreadable, err
}

func (e *pebbleEngine) ReplaceRange(replaced KeyRange, items []Item) error {
	// The replacement is durable at once, so the earlier batches must be too.
	if err := e.Flush(); err != nil {
		return err
	}
	e.damage.rangeMutex.Lock()
	defer e.damage.rangeMutex.Unlock()
	for view := range e.views.Range {
		view.(*pebbleView).addReplacedRange(replaced)
	}
	e.buffer.forgetFlushedSegment()
	if err := e.exciseRange(pebble.KeyRange(replaced), items); err != nil {
		return e.classifyError(err)
	}
	e.damage.mutex.Lock()
	defer e.damage.mutex.Unlock()
	for _, file := range e.damage.files {
		if slices.ContainsFunc(file.ranges, replaced.Overlaps) {
			file.ranges, file.isSearchDue = nil, true
			clear(file.offsets) // Pebble reports no offset, so further damage in the table would seem known.
		}
	}
	return nil
}

// exciseRange changes the bounds of the tables in span. Compacting a range deletion would have to read them.
func (e *pebbleEngine) exciseRange(span pebble.KeyRange, items []Item) error {
	if len(items) == 0 {
		return e.db.Excise(context.Background(), span)
	}
	path, bounds, err := e.writeTable(slices.Values(items))
	if err != nil {
		return err
	}
	defer e.filter.finishSource(e.filter.addRangeSource(bounds))
	_, err = e.db.IngestAndExcise(context.Background(), []string{path}, nil, nil, span)
	return err
}
