package kv

import (
	"iter"
	"maps"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// Revision is the state in which the entries of Epoch left a key. An absent key has version zero.
type Revision struct {
	command.Item
	Epoch base.Epoch
}

// IterateRevisions yields a Revision for each key and each epoch that changed it, from first up to but excluding end,
// ordered by key and then by epoch. Applied to the snapshot first, those below an epoch produce that epoch's snapshot.
// It reads no other key, and it stops after an error.
func (s *Image) IterateRevisions(first, end base.Epoch) iter.Seq2[Revision, error] {
	return func(yield func(Revision, error) bool) {
		if err := s.visitRevisions(first, end, func(revision Revision) bool { return yield(revision, nil) }); err != nil {
			yield(Revision{}, s.damage.observeError(s.record.Shard, err))
		}
	}
}

func (s *Image) visitRevisions(first, end base.Epoch, visit func(Revision) bool) error {
	epochsByKey := map[string][]base.Epoch{}
	err := pastReader{s.view, &s.record, end}.scanChanges(first, end, func(c change) {
		epochsByKey[string(c.key)] = append(epochsByKey[string(c.key)], c.epoch)
	})
	if err != nil {
		return err
	}
	lateEpochs, err := pastReader{s.view, &s.record, end}.listLateEpochs(first)
	if err != nil {
		return err
	}
	for key, epochs := range lateEpochs {
		epochs = slices.DeleteFunc(epochs, func(epoch base.Epoch) bool { return epoch < first || epoch >= end })
		epochsByKey[key] = slices.Sorted(slices.Values(append(epochsByKey[key], epochs...)))
	}
	for _, key := range slices.Sorted(maps.Keys(epochsByKey)) {
		// A key that is deleted and created again within one epoch is listed twice.
		epochs := slices.Compact(epochsByKey[key])
		_, hasLateWrites := lateEpochs[key]
		for index, epoch := range epochs {
			var item command.Item
			if hasLateWrites || index == len(epochs)-1 {
				item, err = pastReader{s.view, &s.record, epoch + 1}.getItem([]byte(key))
			} else {
				item, err = s.readReplacedItem([]byte(key), epochs[index+1])
			}
			if err != nil || !visit(Revision{Item: item, Epoch: epoch}) {
				return err
			}
		}
	}
	return nil
}

// readReplacedItem returns the value of userKey that replacedEpoch has replaced. getItem would find the same record with a scan.
// That bypasses the block cache, so it reads a block for each value.
func (s *Image) readReplacedItem(userKey []byte, replacedEpoch base.Epoch) (command.Item, error) {
	key := schema.AppendUndoKey(nil, s.record.Shard, s.record.keyspace, userKey, replacedEpoch)
	stored, found, err := s.view.Get(key, nil)
	if err != nil || !found {
		return command.Item{Key: userKey}, err
	}
	value, err := schema.DecodeValue(key, stored)
	return s.record.makeItem(userKey, value), err
}
