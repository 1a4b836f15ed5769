package engine

import (
	"errors"
	"maps"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/puvela/twinkv/internal/core/base"
)

// pebbleIndex replaces the runs by one Pebble database, through its public API. The write buffer, the addresses and the
// cleaner are the same. Pebble reports nothing that its compactions drop, so a periodic sweep of the index deletes the
// expired records and counts the references.
type pebbleIndex struct {
	db *pebble.DB
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func openPebbleIndex(options *Options) (*pebbleIndex, error) {
	const compactedSublevelCount = 8
	o := &pebble.Options{
		DisableWAL: true, FormatMajorVersion: pebble.FormatNewest, CacheSize: options.CacheSize, Logger: quietLogger{pebble.DefaultLogger},
		MemTableSize: 256 << 10, MemTableStopWritesThreshold: 4096, L0CompactionThreshold: 2 * compactedSublevelCount,
		LBaseMaxBytes: 4 * int64(options.BufferSize), L0StopWritesThreshold: 200,
		TargetFileSizes:            [...]int64{16 << 20, 16 << 20, 32 << 20, 64 << 20, 64 << 20, 128 << 20, 128 << 20},
		CompactionConcurrencyRange: func() (int, int) { return 1, max(1, runtime.GOMAXPROCS(0)/2) },
	}
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	o.Experimental.TombstoneDenseCompactionThreshold = -1
	db, err := pebble.Open(options.PebblePath, o)
	return &pebbleIndex{db}, err
}

func (v *version) getIndexedRecord(key, buffer []byte) (Record, error) {
	// Unlike Get, this uses the filters of the last level.
	iterator, err := v.snapshot.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return nil, err
	}
	if buffer = buffer[:0]; iterator.SeekPrefixGE(key) {
		buffer = append(buffer, iterator.Value()...)
	}
	return buffer, iterator.Close()
}

// indexReader scans the flushed records of a version.
type indexReader struct {
	Reader
	version  *version
	iterator *pebble.Iterator
	values   *valueReader
}

func (r indexReader) ScanRecords(start, end []byte, visit func(Cursor) bool) (err error) {
	if r.iterator, err = r.version.snapshot.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end}); err != nil {
		return err
	}
	for isValid := r.iterator.First(); isValid && visit((*indexCursor)(&r)); {
		isValid = r.iterator.Next()
	}
	return r.iterator.Close()
}

type indexCursor indexReader

func (r *indexCursor) GetKey() []byte    { return r.iterator.Key() }
func (r *indexCursor) GetRecord() Record { return r.iterator.Value() }
func (*indexCursor) SkipTo([]byte)       {}

func (r *indexCursor) ReadValue() ([]byte, error) {
	if record := r.GetRecord(); !record.isSeparated() {
		return record.GetHead(), nil
	}
	return r.values.appendValue(nil, r.version.extents, getShard(r.GetKey()), r.GetRecord())
}

func countReference(sizes map[address]int64, record Record) {
	if record.isSeparated() {
		body, _ := record.decodeSeparated()
		sizes[body.address-body.address%extentSpan] += int64(body.size)
	}
}

// writeToPebble returns the sizes of the bodies that the new records refer to.
func (f *flush) writeToPebble(items []sortItem) (sizes map[address]int64, err error) {
	db, log := f.database.index.db, &f.sealed.changeLog
	batch, sizes := db.NewBatch(pebble.WithInitialSizeBytes(96*len(items))), map[address]int64{}
	for _, deletion := range slices.Concat(f.sealed.rangeDeletions[:]...) {
		_ = batch.DeleteRange(log.getRange(deletion).Start, log.getRange(deletion).End, nil)
	}
	for _, item := range items {
		key, record := log.getItemKey(item), log.getRecord(&log.changes[item.position-1])
		if record.isBuffered() {
			if record, err = f.separateBody(f.database.getKind(key), key, record.decodeBuffered()); err != nil {
				return nil, err
			}
		}
		if countReference(sizes, record); record.Exists() {
			_ = batch.Set(key, record, nil)
		} else {
			_ = batch.Delete(key, nil)
		}
	}
	return sizes, errors.Join(batch.Commit(pebble.NoSync), db.Flush())
}

// runSweep takes the place of the full merges of the kinds with separated values or an expiry test.
func (j *job) runSweep() error {
	d := j.database
	swept := d.buffer.acquireVersion()
	defer swept.releaseReader()
	sizes, batch := map[address]int64{}, d.index.db.NewBatch()
	for index := range d.options.Kinds {
		kind, isExpired := &d.options.Kinds[index], func([]byte) bool { return false }
		if kind.MakeExpiryTest != nil {
			isExpired = kind.MakeExpiryTest(&state{database: d, version: swept})
		} else if kind.Separation == SeparateNothing {
			continue
		}
		err := ScanUntilError(indexReader{version: swept}, kind.getRange().Start, kind.getRange().End, func(cursor Cursor) (bool, error) {
			if isExpired(cursor.GetKey()) {
				_ = batch.Delete(cursor.GetKey(), nil)
			} else {
				countReference(sizes, cursor.GetRecord())
			}
			return true, j.addCost(recordCost)
		})
		if err != nil {
			return err
		}
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	return j.commitEdit(false, func(next *version) {
		for start, size := range swept.referencedSizes {
			next.referencedSizes[start] -= size - sizes[start]
		}
		maps.DeleteFunc(next.referencedSizes, func(_ address, size int64) bool { return size == 0 })
		next.sweptAt = d.getConditions().getTimestamp()
	})
}

// scanIndexedBodies is scanLiveBodies. Pebble does not tell which tables refer to an extent, so it reads all.
func (c *cleaning) scanIndexedBodies(visit func(key []byte, body reference), finishShard func(base.ShardID) error) (err error) {
	var iterators []*pebble.Iterator
	for index := range c.database.options.Kinds {
		if kind := &c.database.options.Kinds[index]; kind.Separation != SeparateNothing {
			iterator, err := c.version.snapshot.NewIter(&pebble.IterOptions{LowerBound: kind.getRange().Start, UpperBound: kind.getRange().End})
			if err != nil {
				return err
			}
			defer iterator.Close()
			iterator.First()
			iterators = append(iterators, iterator)
		}
	}
	for shard := base.ShardID(0); err == nil && slices.ContainsFunc(iterators, (*pebble.Iterator).Valid); shard++ {
		for _, iterator := range iterators {
			for ; err == nil && iterator.Valid() && getShard(iterator.Key()) == shard; iterator.Next() {
				if record := Record(iterator.Value()); record.isSeparated() {
					if body, _ := record.decodeSeparated(); c.outputs.findExtent(body.address) >= 0 && c.version.extents.findExtent(body.address) >= 0 {
						visit(iterator.Key(), body)
					}
				}
				err = c.addCost(recordCost)
			}
		}
		if err == nil {
			err = finishShard(shard)
		}
	}
	return err
}
