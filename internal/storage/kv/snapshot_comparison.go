package kv

import (
	"bytes"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/storage/engine"
)

// FindUnchangedItems reports, for each item of a sorted page, whether the current value of its key was written before
// epoch. It needs no history.
func (s *Image) FindUnchangedItems(page []command.Item, epoch base.Epoch) ([]bool, error) {
	isUnchanged := make([]bool, len(page))
	if len(page) == 0 || epoch == 0 {
		return isUnchanged, nil
	}
	prefix := appendKeyspacePrefix(nil, kindData, s.record.Shard, s.record.keyspace)
	start, end := slices.Concat(prefix, page[0].Key), slices.Concat(prefix, page[len(page)-1].Key, []byte{0})
	compareKey := func(item command.Item, key []byte) int { return bytes.Compare(item.Key, key) }
	err := engine.ScanUntilError(s.view, start, end, func(cursor engine.Cursor) (bool, error) {
		key := cursor.GetKey()
		value, err := decodeHeader(key, cursor.GetRecord())
		if index, found := slices.BinarySearchFunc(page, key[keyspacePrefixSize:], compareKey); found {
			isUnchanged[index] = value.epoch < epoch
		}
		return true, err
	})
	return isUnchanged, s.damage.observeError(s.record.Shard, err)
}

// FindSplitKey returns a key without prefix that one transaction may have changed together with a key with prefix, in
// the epochs from first up to but excluding end. It returns nil if there is none.
//
// The history has no transactions. But the keys of one share their routing key and their epoch.
func (s *Image) FindSplitKey(first, end base.Epoch, prefix []byte) (splitKey []byte, err error) {
	type tagChanges struct {
		hasInside  bool
		outsideKey []byte
	}
	if len(prefix) == 0 {
		return nil, nil
	}
	changesByTag, epoch := map[string]tagChanges{}, first
	err = pastReader{s.view, &s.record, end}.scanChanges(first, end, func(c change) {
		if c.epoch != epoch {
			changesByTag, epoch = map[string]tagChanges{}, c.epoch
		}
		tag := string(topology.GetRoutingKey(c.key))
		changes := changesByTag[tag]
		if bytes.HasPrefix(c.key, prefix) {
			changes.hasInside = true
		} else {
			changes.outsideKey = bytes.Clone(c.key)
		}
		changesByTag[tag] = changes
		if splitKey == nil && changes.hasInside {
			splitKey = changes.outsideKey
		}
	})
	return splitKey, s.damage.observeError(s.record.Shard, err)
}
