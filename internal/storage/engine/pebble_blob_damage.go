package engine

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// locateStepCount bounds the keys that one iterator visits, because it keeps obsolete files on the disk.
const locateStepCount = 100_000

// checkRewriteInput verifies the blob file that Pebble is about to rewrite. Pebble 2.1 panics if a read fails during
// a rewrite, but not if it cannot create the output. It runs one rewrite at a time.
func (e *pebbleEngine) checkRewriteInput() error {
	input := e.rewriteInput.Load()
	name := input.DiskFileNum.String() + blobExtension
	if err := e.scrubFile(context.Background(), name, 0); err != nil {
		return err
	}
	e.damage.mutex.Lock()
	defer e.damage.mutex.Unlock()
	if file := e.damage.files[name]; file != nil {
		file.blobID = uint64(input.BlobFileID)
		return blobDamageError{name: name}
	}
	return nil
}

// locateBlobDamage visits every key, because a blob file does not name the keys of its values. It reads only the
// values that may be in the damaged files.
func (e *pebbleEngine) locateBlobDamage(ctx context.Context, damagedNames []string) (keyCount int, err error) {
	if err := e.flushSegment(false); err != nil { // A buffered change may have replaced a damaged value.
		return 0, err
	}
	names, err := e.files.List(e.path)
	if err != nil {
		return 0, err
	}
	// The ID of a blob file is the number that it had before any rewrite.
	isIntact := map[uint64]bool{}
	for _, name := range names {
		var number uint64
		if _, err := fmt.Sscanf(name, "%d"+blobExtension, &number); err == nil {
			isIntact[number] = !slices.Contains(damagedNames, name)
		}
	}
	e.cache.Reserve(int(e.cache.MaxSize()))() // Evicts all blocks, whose cached copies would hide the damage.
	err = e.visitBlobKeys(ctx, func(id uint64) bool { return !isIntact[id] }, func(iterator *pebble.Iterator) error {
		key := bytes.Clone(iterator.Key())
		if _, err := iterator.ValueAndErr(); !isCorruption(err) {
			return err
		}
		keyCount++
		e.damage.mutex.Lock()
		defer e.damage.mutex.Unlock()
		e.damage.keys = append(e.damage.keys, key)
		return nil
	})
	return keyCount, err
}

// evacuateBlobFiles makes damaged files obsolete without a rewrite. Pebble would keep choosing them, and rewrite no
// other file. Their current values must be readable.
func (e *pebbleEngine) evacuateBlobFiles(ctx context.Context, names []string) error {
	isDamaged := map[uint64]bool{}
	e.damage.mutex.Lock()
	for _, name := range names {
		isDamaged[e.damage.files[name].blobID] = true
	}
	e.damage.mutex.Unlock()
	err := e.visitBlobKeys(ctx, func(id uint64) bool { return isDamaged[id] }, func(iterator *pebble.Iterator) error {
		// No batch reaches Pebble between the read and the write, so the write changes no value.
		e.flush.mutex.Lock()
		defer e.flush.mutex.Unlock()
		value, found, err := e.getCurrentState().getFlushedValue(iterator.Key(), nil, WholeValue)
		if err != nil || !found {
			return err
		}
		return e.db.Set(iterator.Key(), value, pebble.NoSync)
	})
	if err != nil {
		return err
	}
	return e.db.Compact(ctx, allKeys.Start, allKeys.End, true)
}

// visitBlobKeys calls visit at each key whose value is in a selected blob file. A value that visit fails to read does
// not end the iteration.
func (e *pebbleEngine) visitBlobKeys(ctx context.Context, isSelected func(id uint64) bool, visit func(*pebble.Iterator) error) error {
	for start := allKeys.Start; start != nil; {
		iterator, err := e.db.NewIter(nil)
		if err != nil {
			return err
		}
		start, err = visitNextBlobKeys(iterator, start, isSelected, visit)
		_ = iterator.Close() // It repeats an error that is in err, or that visit has handled.
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// visitNextBlobKeys returns where another iterator must continue, or nil after the last key.
func visitNextBlobKeys(iterator *pebble.Iterator, start []byte, isSelected func(uint64) bool, visit func(*pebble.Iterator) error) ([]byte, error) {
	count := 0
	for isValid := iterator.SeekGE(start); isValid; isValid = iterator.Next() {
		count++
		if count > locateStepCount {
			return bytes.Clone(iterator.Key()), nil
		}
		if fetcher := iterator.LazyValue().Fetcher; fetcher != nil && isSelected(uint64(fetcher.BlobFileID)) {
			next := MakeSuccessor(iterator.Key())
			if err := visit(iterator); err != nil || !iterator.Valid() {
				return next, err
			}
		}
	}
	return nil, iterator.Error()
}

func (e *pebbleEngine) FindUnreadableValues(searched KeyRange) (keys [][]byte, err error) {
	if err := e.flushRange(searched); err != nil {
		return nil, err
	}
	for bytes.Compare(searched.Start, searched.End) < 0 {
		key, err := e.findFirstUnreadableValue(searched)
		if key == nil {
			return keys, e.classifyError(err)
		}
		keys, searched.Start = append(keys, key), MakeSuccessor(key)
	}
	return keys, nil
}

func (e *pebbleEngine) findFirstUnreadableValue(searched KeyRange) (key []byte, err error) {
	iterator, err := e.db.NewIter(&pebble.IterOptions{LowerBound: searched.Start, UpperBound: searched.End})
	if err != nil {
		return nil, err
	}
	defer iterator.Close() // It repeats an error that is handled here.
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		key = append(key[:0], iterator.Key()...)
		if _, err := iterator.ValueAndErr(); isCorruption(err) {
			return key, nil
		} else if err != nil {
			return nil, err
		}
	}
	return nil, iterator.Error()
}
