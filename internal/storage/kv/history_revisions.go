package kv

import (
	"iter"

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

// lateMarkerEpoch precedes the snapshots of a key that has late writes. The snapshot with a change has a higher epoch than that.
const lateMarkerEpoch base.Epoch = 0

func (s *Image) visitRevisions(first, end base.Epoch, visit func(Revision) bool) error {
	// pending waits for the next change, which may be the one that has replaced its value.
	var pending keyEpoch
	var lateKey string
	visitPending := func(next keyEpoch) (needsMore bool, err error) {
		current := pending
		if pending = next; current.key == "" {
			return true, nil
		}
		if current.epoch == lateMarkerEpoch {
			lateKey = current.key
			return true, nil
		}
		var item command.Item
		if current.key == lateKey || current.key != next.key {
			item, err = pastReader{s.view, &s.record, current.epoch}.getItem([]byte(current.key))
		} else {
			item, err = s.readReplacedItem([]byte(current.key), next.epoch-1)
		}
		return err == nil && visit(Revision{Item: item, Epoch: current.epoch - 1}), err
	}
	needsMore := true
	err := visitSortedChanges(s.memory, func(add func([]byte, base.Epoch)) error {
		return pastReader{s.view, &s.record, end}.scanRevisedKeys(first, func(key []byte, epoch base.Epoch) {
			s.progress.countChange()
			add(key, epoch)
		})
	}, func(next keyEpoch) (_ bool, err error) {
		needsMore, err = visitPending(next)
		return needsMore, err
	})
	if err != nil || !needsMore {
		return err
	}
	_, err = visitPending(keyEpoch{})
	return err
}

// scanRevisedKeys visits a key with each snapshot above first, up to p.epoch, in which it has changed, and with lateMarkerEpoch.
func (p pastReader) scanRevisedKeys(first base.Epoch, visit func([]byte, base.Epoch)) error {
	if err := p.scanChanges(first, p.epoch, func(c change) { visit(c.key, c.epoch+1) }); err != nil {
		return err
	}
	return p.scanLateEpochs(first, func(key []byte, epoch base.Epoch) {
		if visit(key, lateMarkerEpoch); first <= epoch && epoch < p.epoch {
			visit(key, epoch+1)
		}
	})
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
