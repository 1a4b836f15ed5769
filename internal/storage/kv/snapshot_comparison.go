package kv

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/membudget"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// FindUnchangedItems reports, for each item of a sorted page, whether the current value of its key was written before
// epoch. It needs no history.
func (s *Image) FindUnchangedItems(page []command.Item, epoch base.Epoch) ([]bool, error) {
	isUnchanged := make([]bool, len(page))
	if len(page) == 0 || epoch == 0 {
		return isUnchanged, nil
	}
	prefix := schema.AppendKeyspacePrefix(nil, schema.KindData, s.record.Shard, s.record.keyspace)
	start, end := slices.Concat(prefix, page[0].Key), slices.Concat(prefix, page[len(page)-1].Key, []byte{0})
	compareKey := func(item command.Item, key []byte) int { return bytes.Compare(item.Key, key) }
	err := engine.ScanUntilError(s.view, start, end, func(cursor engine.Cursor) (bool, error) {
		key := cursor.GetKey()
		value, err := schema.DecodeHeader(key, cursor.GetRecord())
		if index, found := slices.BinarySearchFunc(page, key[schema.KeyspacePrefixSize:], compareKey); found {
			isUnchanged[index] = value.Epoch < epoch
		}
		return true, err
	})
	return isUnchanged, s.damage.observeError(s.record.Shard, err)
}

// GetExpiryClock returns the reading, in milliseconds, from which the TTL of each item of s counts.
func (s *Image) GetExpiryClock() int64 { return s.record.clock.expiry.now }

// appendSplitElement appends what FindSplitKey sorts for key: its group, which is the routing key and epoch, and then key if it
// lacks prefix. The element of all keys with prefix so precedes the others of its group, and is a prefix of them.
func appendSplitElement(buffer, key, prefix []byte, epoch base.Epoch) []byte {
	buffer = codec.AppendUint64(codec.AppendBytes(buffer, topology.GetRoutingKey(key)), uint64(epoch))
	if bytes.HasPrefix(key, prefix) {
		return buffer
	}
	return append(buffer, key...)
}

// FindSplitKey returns a key without prefix that one transaction may have changed together with a key with prefix, in
// the epochs from first up to but excluding end. It returns nil if there is none.
//
// The history has no transactions. But the keys of one share their routing key and their epoch. A restore, a revert or a
// reapplication removes or brings back a transaction over many epochs, so all changes that such commands may have made count
// as one.
func (s *Image) FindSplitKey(first, end base.Epoch, prefix []byte) (splitKey []byte, err error) {
	if len(prefix) == 0 {
		return nil, nil
	}
	mayBeRewound, err := s.makeRewindFilter(end)
	if err != nil {
		return nil, err
	}
	splitKey, err = findSplitKey(s.memory, prefix, func(visit func([]byte, base.Epoch)) error {
		return pastReader{s.view, s.record.includePreUndoHistory(first, end), end}.scanChanges(first, end, func(c change) {
			s.progress.countChange()
			if visit(c.key, c.epoch); c.isReapplied || mayBeRewound(c) {
				visit(c.key, base.MaxEpoch)
			}
		})
	})
	return splitKey, s.damage.observeError(s.record.Shard, err)
}

// groupFilter is a sparse bit set of the hashes of groups. Each entry has one word for the keys with a prefix, and one for the others.
type groupFilter map[uint32]struct{ inside, outside uint64 }

const (
	groupFilterIndexBitCount = 17
	// groupFilterEntrySize includes the spare capacity of the map.
	groupFilterEntrySize = 56
)

func computeGroupHash(key []byte, epoch base.Epoch) (index uint32, mask uint64) {
	hash := (xxhash.Sum64(topology.GetRoutingKey(key)) + uint64(epoch)) * hashMultiplier
	return uint32(hash >> (64 - groupFilterIndexBitCount)), 1 << (hash >> 32 % 64)
}

// findSplitKey sorts only the changes of scan whose group may have keys both with and without prefix, because each
// further buffer of the sort costs a scan.
func findSplitKey(memory *membudget.Share, prefix []byte, scan func(visit func([]byte, base.Epoch)) error) (splitKey []byte, err error) {
	filter, hasCandidate := groupFilter{}, false
	err = scan(func(key []byte, epoch base.Epoch) {
		index, mask := computeGroupHash(key, epoch)
		entry := filter[index]
		if bytes.HasPrefix(key, prefix) {
			entry.inside |= mask
		} else {
			entry.outside |= mask
		}
		filter[index], hasCandidate = entry, hasCandidate || entry.inside&entry.outside != 0
	})
	if err != nil || !hasCandidate {
		return nil, err
	}
	memory.Add(len(filter) * groupFilterEntrySize)
	defer memory.Add(-len(filter) * groupFilterEntrySize)
	var element []byte
	var previous string
	err = visitSortedChanges(memory, func(add func([]byte, base.Epoch)) error {
		return scan(func(key []byte, epoch base.Epoch) {
			index, mask := computeGroupHash(key, epoch)
			if entry := filter[index]; entry.inside&entry.outside&mask != 0 {
				element = appendSplitElement(element[:0], key, prefix, epoch)
				add(element, 0)
			}
		})
	}, func(next keyEpoch) (bool, error) {
		reader := codec.MakeReader([]byte(next.key))
		reader.ReadBytes()
		reader.ReadUint64()
		group := next.key[:len(next.key)-reader.GetRemaining()]
		if group == previous {
			splitKey = []byte(next.key[len(group):])
		}
		previous = next.key
		return splitKey == nil, nil
	})
	return splitKey, err
}

// makeRewindFilter returns a function that reports whether a restore or a revert may have made a change before end. That
// holds for every change whose command.Rewind the shard may have forgotten.
func (s *Image) makeRewindFilter(end base.Epoch) (func(change) bool, error) {
	rewinds, err := s.ListRewinds(end)
	var forgottenThrough base.Epoch
	if err == nil && s.record.clock.hasExpiredPeriod() {
		forgottenThrough, err = s.FindOldestRequestEpoch()
	}
	// Only the finished record of an operation bounds its epochs.
	operations := slices.DeleteFunc(slices.Clone(rewinds), func(rewind *command.Rewind) bool {
		isEnd := func(other *command.Rewind) bool { return other.IsFinished && other.IsSameOperation(rewind) }
		return len(rewind.Bounds) > 0 || rewind.IsKeyList() || !rewind.IsFinished && slices.ContainsFunc(rewinds, isEnd)
	})
	return func(c change) bool {
		return c.epoch <= forgottenThrough || slices.ContainsFunc(operations, func(rewind *command.Rewind) bool {
			first := rewind.End
			if rewind.Generation != 0 { // It has returned within one epoch.
				first = rewind.Epoch
			}
			return bytes.HasPrefix(c.key, rewind.Prefix) && c.epoch >= first && (!rewind.IsFinished || c.epoch <= rewind.Epoch)
		})
	}, err
}
