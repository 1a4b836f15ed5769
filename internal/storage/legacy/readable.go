package legacy

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/puvela/twinkv/internal/storage/engine"
)

// endKey is above every key.
var endKey = []byte{0xff}

// VisitReadableRecords passes each readable record to visit, in key order except next to damage. It returns ranges that
// hold every other key, and no visited one. It ends at the first error of visit.
func (d *Database) VisitReadableRecords(visit func(key, value []byte) error) (unreadable engine.RangeSet, err error) {
	scan := readableScan{db: d.db, visit: visit}
	for start := []byte{0}; bytes.Compare(start, endKey) < 0; {
		rest, err := scan.visitUntilDamage(engine.KeyRange{Start: start, End: endKey}, false)
		if errors.Is(err, errDamagedTable) {
			// The scan backward recovers the keys that the search has skipped.
			start = d.findReadableKey(rest.Start)
			rest, err = scan.visitUntilDamage(engine.KeyRange{Start: rest.Start, End: start}, true)
		} else {
			start = endKey
		}
		if errors.Is(err, errDamagedTable) {
			scan.unreadable = append(scan.unreadable, rest)
		} else if err != nil {
			return nil, err
		}
	}
	return unreadable.AddRanges(scan.unreadable...), nil
}

var errDamagedTable = errors.New("a block of keys is unreadable")

type readableScan struct {
	db         *pebble.DB
	visit      func(key, value []byte) error
	unreadable []engine.KeyRange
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
		isDamaged := errors.Is(err, engine.ErrCorrupt)
		if isDamaged {
			s.addUnreadableKey(lastKey, isLastDamaged && !isBackward)
		} else if err != nil {
			return bounds, errors.Join(err, iterator.Close())
		} else if err := s.visit(lastKey, value); err != nil {
			return bounds, errors.Join(err, iterator.Close())
		}
		isLastDamaged = isDamaged
	}
	if err := classifyError(iterator.Close()); !errors.Is(err, engine.ErrCorrupt) {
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

// findReadableKey returns a key above damagedKey at which a scan can start, or endKey. It tries the first keys of
// later shards at doubling distances, and the first key of each later kind.
func (d *Database) findReadableKey(damagedKey []byte) []byte {
	const kindStep, paddingSize = 1 << 32, 8 - engine.ShardPrefixSize
	var padded [8]byte
	copy(padded[paddingSize:], damagedKey)
	for prefix, step := binary.BigEndian.Uint64(padded[:]), uint64(1); ; step = min(2*step, kindStep) {
		prefix = min(prefix+step, prefix-prefix%kindStep+kindStep)
		key := binary.BigEndian.AppendUint64(nil, prefix)[paddingSize:]
		if bytes.Compare(key, endKey) >= 0 {
			return endKey
		}
		if d.ScanRecords(key, endKey, func(engine.Cursor) bool { return false }) == nil {
			return key
		}
	}
}
