package engine

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
)

var errReplacedRange = fmt.Errorf("%w: an unreadable key range was replaced after the view was opened", ErrCorrupt)

// pebbleView is a Pebble snapshot. ReplaceRange removes keys even from an open snapshot, so each read checks
// afterwards whether its result may be incomplete.
type pebbleView struct {
	pebbleReader
	mutex          sync.Mutex
	replacedRanges []KeyRange
}

func (v *pebbleView) addReplacedRange(replaced KeyRange) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.replacedRanges = append(v.replacedRanges, replaced)
}

func (v *pebbleView) checkRange(read KeyRange) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if slices.ContainsFunc(v.replacedRanges, read.Overlaps) {
		return errReplacedRange
	}
	return nil
}

func (v *pebbleView) Get(key, buffer []byte, maxSize int) ([]byte, bool, error) {
	value, found, err := v.pebbleReader.Get(key, buffer, maxSize)
	return value, found, cmp.Or(err, v.checkRange(KeyRange{key, MakeSuccessor(key)}))
}

func (v *pebbleView) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	err := v.pebbleReader.Scan(start, end, visit)
	return cmp.Or(err, v.checkRange(KeyRange{start, end}))
}

func (v *pebbleView) Close() error {
	if _, open := v.engine.views.LoadAndDelete(v); !open {
		return nil
	}
	return v.source.Close()
}
