package legacy

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/engine"
)

// endKey is above every key.
var endKey = []byte{0xff}

// VisitReadableRecords passes each readable record to visit, in key order except next to damage. It returns ranges that
// hold every other key, and no visited one. If the device fails a read, retrier repeats the scan of those ranges. It ends
// at the first error of visit.
func (d *Database) VisitReadableRecords(ctx context.Context, retrier disk.ReadRetrier, visit func(key, value []byte) error) (engine.RangeSet, error) {
	remaining := engine.RangeSet{{Start: []byte{0}, End: endKey}}
	var scanErr error
	err := retrier.RetryReads(ctx, func() error {
		scan := readableScan{db: d.db, visit: visit}
		for index := 0; index < len(remaining) && scanErr == nil; index++ {
			scanErr = d.visitRange(&scan, remaining[index])
		}
		remaining = engine.RangeSet{}.AddRanges(scan.unreadable...)
		return scan.readFailure
	})
	if errors.Is(err, disk.ErrReadFailed) {
		err = nil
	}
	return remaining, errors.Join(err, scanErr)
}

func (d *Database) visitRange(scan *readableScan, bounds engine.KeyRange) error {
	for start := bounds.Start; bytes.Compare(start, bounds.End) < 0; {
		rest, err := scan.visitUntilDamage(engine.KeyRange{Start: start, End: bounds.End}, false)
		if errors.Is(err, errDamagedTable) {
			// The scan backward recovers the keys that the search has skipped.
			start = d.findReadableKey(rest)
			rest, err = scan.visitUntilDamage(engine.KeyRange{Start: rest.Start, End: start}, true)
		} else {
			start = bounds.End
		}
		if errors.Is(err, errDamagedTable) {
			scan.unreadable = append(scan.unreadable, rest)
		} else if err != nil {
			return err
		}
	}
	return nil
}

var errDamagedTable = errors.New("a block of keys is unreadable")

type readableScan struct {
	db         *pebble.DB
	visit      func(key, value []byte) error
	unreadable []engine.KeyRange
	// readFailure is the last error that matches disk.ErrReadFailed.
	readFailure error
}

// recordDamage reports whether err is damage.
func (s *readableScan) recordDamage(err error) bool {
	if errors.Is(err, disk.ErrReadFailed) {
		s.readFailure = err
	}
	return errors.Is(err, engine.ErrCorrupt)
}

// visitUntilDamage returns, with errDamagedTable, the part of bounds that it has not reached.
func (s *readableScan) visitUntilDamage(bounds engine.KeyRange, isBackward bool) (engine.KeyRange, error) {
	iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: bounds.Start, UpperBound: bounds.End})
	if err != nil {
		return bounds, classifyError(err)
	}
	seekFirst, seekNext := iterator.First, iterator.Next
	if isBackward {
		seekFirst, seekNext = iterator.Last, iterator.Prev
	}
	var lastKey []byte
	for isValid, isLastDamaged := seekFirst(), false; isValid; isValid = seekNext() {
		lastKey = append(lastKey[:0], iterator.Key()...)
		value, err := cursor{iterator}.ReadValue()
		isDamaged := s.recordDamage(err)
		if isDamaged {
			s.addUnreadableKey(lastKey, isLastDamaged && !isBackward)
		} else if err != nil {
			return bounds, errors.Join(err, iterator.Close())
		} else if err := s.visit(lastKey, value); err != nil {
			return bounds, errors.Join(err, iterator.Close())
		}
		isLastDamaged = isDamaged
	}
	if err := classifyError(iterator.Close()); !s.recordDamage(err) {
		return bounds, err
	}
	if lastKey != nil && isBackward {
		bounds.End = lastKey
	} else if lastKey != nil {
		bounds.Start = engine.MakeSuccessor(lastKey)
	}
	return bounds, errDamagedTable
}

func (s *readableScan) addUnreadableKey(key []byte, extendsLastRange bool) {
	if !extendsLastRange {
		s.unreadable = append(s.unreadable, engine.KeyRange{Start: bytes.Clone(key)})
	}
	s.unreadable[len(s.unreadable)-1].End = engine.MakeSuccessor(key)
}

// findReadableKey returns a key above damaged.Start at which a scan can start, or damaged.End. It tries the first keys of
// later shards at doubling distances, and the first key of each later kind.
func (d *Database) findReadableKey(damaged engine.KeyRange) []byte {
	const kindStep, paddingSize = 1 << 32, 8 - engine.ShardPrefixSize
	var padded [8]byte
	copy(padded[paddingSize:], damaged.Start)
	for prefix, step := binary.BigEndian.Uint64(padded[:]), uint64(1); ; step = min(2*step, kindStep) {
		prefix = min(prefix+step, prefix-prefix%kindStep+kindStep)
		key := binary.BigEndian.AppendUint64(nil, prefix)[paddingSize:]
		if bytes.Compare(key, damaged.End) >= 0 {
			return damaged.End
		}
		if d.ScanRecords(key, damaged.End, func(engine.Cursor) bool { return false }) == nil {
			return key
		}
	}
}
