package kv

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/storage/legacyreapply"
	"github.com/puvela/twinkv/internal/storage/reapply"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// supersededList has the results of command.MakeSupersededRange for one generation, and the rewinds that followed one of
// command.MakeRevertedRange. The Fingerprint of each record is the RestoreEpoch of its command.
type supersededList struct {
	keyPrefix []byte
	records   []command.RequestRecord
}

func (b *Batch) loadSupersededList(handle *shardHandle, generation uint32) (*supersededList, error) {
	id := legacyreapply.AppendRecordID(schema.AppendPeriodPrefix(nil, handle.Shard, handle.keyspace, schema.ReapplicationPeriod), generation, nil)
	list := &supersededList{keyPrefix: slices.Clip(append(id, 1))}
	for {
		key := list.makeKey(len(list.records))
		stored, isFound, err := b.loadRequestRecord(key)
		if !isFound {
			return list, err
		}
		// The rewind of the same command ends at its RestoreEpoch, and must not cover the record.
		record := command.RequestRecord{Result: stored.result, Fingerprint: stored.fingerprint, Epoch: max(stored.epoch, base.Epoch(stored.fingerprint))}
		if record.DecodeAnnotation([]byte(stored.annotation)) != nil || len(record.Scope) != 1 && record.Rewind == nil {
			return list, schema.MakeRecordError(key)
		}
		list.records = append(list.records, record)
	}
}

func (l *supersededList) makeKey(index int) []byte { return codec.AppendUvarint(l.keyPrefix, index) }

// makeExemptionKey takes the index of a range, and an element of command.Rewind.KeptHashes.
func (l *supersededList) makeExemptionKey(index int, hash uint64) []byte {
	return codec.AppendUint64(l.makeKey(index), hash)
}

// hasEffectiveRange reports whether l has a range that later reverts have not undone for all its keys.
func (l *supersededList) hasEffectiveRange() bool {
	rewinds := command.CollectRewinds(l.records)
	return slices.ContainsFunc(l.records, func(record command.RequestRecord) bool {
		return record.Rewind == nil && !rewinds.ComputeScope(&record, record.Scope[0].Prefix).IsEqual(command.Scope{{Presence: command.PresenceRemoved}})
	})
}

// appendSupersededRecord returns the index of record, which a repeated command does not store again.
func (b *Batch) appendSupersededRecord(list *supersededList, record *command.RequestRecord, comparedEpoch base.Epoch) int {
	restoreEpoch, annotation := uint64(comparedEpoch), record.EncodeAnnotation()
	index := slices.IndexFunc(list.records, func(other command.RequestRecord) bool {
		return other.Fingerprint == restoreEpoch && other.Result == record.Result && bytes.Equal(other.EncodeAnnotation(), annotation)
	})
	if index < 0 {
		index = len(list.records)
		stored := requestRecord{fingerprint: restoreEpoch, result: record.Result, epoch: b.epoch, annotation: string(annotation)}
		b.writes.Set(list.makeKey(index), stored.appendTo(nil), nil)
	}
	return index
}

// storeSupersededRange takes a result of command.MakeSupersededRange.
func (b *Batch) storeSupersededRange(handle *shardHandle, record *command.RequestRecord, exemptHashes []uint64, comparedEpoch base.Epoch) error {
	list, err := b.loadSupersededList(handle, uint32(record.Fingerprint))
	if err != nil {
		return err
	}
	handle.updateReapplyState(func(state *reapply.State) {
		state.MarkStored(base.Generation(record.Fingerprint), reapply.ShardRecords)
	})
	index, exemption := b.appendSupersededRecord(list, record, comparedEpoch), requestRecord{epoch: b.epoch}
	for _, hash := range exemptHashes {
		b.writes.Set(list.makeExemptionKey(index, hash), exemption.appendTo(nil), nil)
	}
	return nil
}

// storeRewindDecisions stores what part means for later reapplications. Repeating it after an error is harmless.
func (b *Batch) storeRewindDecisions(handle *shardHandle, part *command.RewindPart) error {
	for _, superseded := range part.Superseded {
		record := command.MakeSupersededRange(superseded.Generation, superseded.Prefix, superseded.End, superseded.Last)
		if err := b.storeSupersededRange(handle, &record, superseded.ExemptHashes, part.ComparedEpoch); err != nil {
			return err
		}
	}
	index := slices.IndexFunc(part.Rewinds, func(rewind command.Rewind) bool { return rewind.End != 0 })
	if index < 0 {
		return nil
	}
	// A restore starts at epoch zero. It is inexact, because its backup may have the result of a revert that was undone since.
	first := part.Rewinds[index]
	later := command.Rewind{Prefix: first.Prefix, First: first.First, End: part.ComparedEpoch, IsFinished: true, IsInexact: first.First == 0}
	return b.storeLaterRewind(handle, &command.RequestRecord{Result: command.Result{Status: command.StatusApplied}, Rewind: &later}, part.ComparedEpoch)
}

// loadSupersededLists returns the lists of the two generations whose exports can be applied.
func (b *Batch) loadSupersededLists(handle *shardHandle) (lists []*supersededList, _ error) {
	last := countPromotions(b.entry.Term)
	for generation := max(last, 2) - 1; generation <= last; generation++ {
		list, err := b.loadSupersededList(handle, generation)
		if err != nil {
			return nil, err
		}
		lists = append(lists, list)
	}
	return lists, nil
}

// isCommandExempt reports whether a range exempts a key that b.command writes. StatusPartlyReverted is then no rejection:
// the restore has left the first attempt to a Reapplication, which must return with the other transactions of its tag.
func (b *Batch) isCommandExempt(handle *shardHandle) (bool, error) {
	lists, err := b.loadSupersededLists(handle)
	for _, list := range lists {
		for rangeIndex := range list.records {
			for index := range b.command.Writes {
				if isExempt, err := b.findExemption(list, rangeIndex, b.command.Writes[index].Key); isExempt || err != nil {
					return isExempt, err
				}
			}
		}
	}
	return false, err
}

// storeLaterRewind keeps the Rewind of record with the results of command.MakeRevertedRange, which it may undo or bring back.
func (b *Batch) storeLaterRewind(handle *shardHandle, record *command.RequestRecord, comparedEpoch base.Epoch) error {
	lists, err := b.loadSupersededLists(handle)
	if err != nil { // Damage must be found before the first change.
		return err
	}
	for _, list := range lists {
		if slices.ContainsFunc(list.records, func(record command.RequestRecord) bool { return record.IsRevertedRange() }) {
			b.appendSupersededRecord(list, record, comparedEpoch)
		}
	}
	return nil
}

// FindSupersededWrite finds a write whose outcome a restore or a revert since the promotion has decided, although it
// did not have to change the key.
func (s *reapplyShard) FindSupersededWrite(rules *command.ReapplicationRules, writes []command.ExportedWrite) (int, error) {
	return s.findCoveredWrite(rules, writes, true)
}

func (s *reapplyShard) FindRestoredWrite(rules *command.ReapplicationRules, writes []command.ExportedWrite) (int, error) {
	return s.findCoveredWrite(rules, writes, false)
}

func (s *reapplyShard) findCoveredWrite(rules *command.ReapplicationRules, writes []command.ExportedWrite, includesReverts bool) (int, error) {
	list, err := s.batch.loadSupersededList(s.handle, uint32(rules.Generation))
	if err != nil {
		return -1, err
	}
	rewinds := command.CollectRewinds(list.records)
	for rangeIndex, superseded := range list.records {
		for index := range writes {
			write := &writes[index]
			if superseded.Rewind != nil || superseded.IsRevertedRange() && !includesReverts || !superseded.SupersedesWrite(write, rules.Epoch) {
				continue
			}
			// An undone restore keeps its range: the last writes of its keys are conflicts, so only earlier ones would return.
			if superseded.IsRevertedRange() && rewinds.ComputePresence(&superseded, write.Key) == command.PresenceRemoved {
				continue
			}
			if isExempt, err := s.batch.findExemption(list, rangeIndex, write.Key); !isExempt {
				return index, err
			}
		}
	}
	return -1, nil
}

// findExemption reports whether the restore of the range at index has left key alone.
func (b *Batch) findExemption(list *supersededList, index int, key []byte) (bool, error) {
	for _, subject := range [][]byte{topology.GetRoutingKey(key), key} {
		if _, isFound, err := b.loadRequestRecord(list.makeExemptionKey(index, xxhash.Sum64(subject))); isFound || err != nil {
			return isFound, err
		}
	}
	return false, nil
}
