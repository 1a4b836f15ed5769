package kv

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
)

// SalvagePlan is an operator's confirmation that one damaged replica of a shard may drop the records in Loss
// (journal/salvage.md).
//
// Only that replica can apply the plan's log entry, through SalvageShard. Every other replica fails there with
// ErrCorrupt, and so continues from a snapshot of the result. Replicas therefore cannot diverge, whichever records they
// can still read.
type SalvagePlan struct {
	Replica base.ReplicaID
	Loss    Loss
}

// Encode returns the data of a raft.EntrySalvage.
func (p *SalvagePlan) Encode() []byte {
	return p.Loss.appendTo(codec.AppendUint64(nil, p.Replica))
}

// DecodeSalvagePlan decodes the result of Encode.
func DecodeSalvagePlan(data []byte) (SalvagePlan, error) {
	reader := codec.MakeReader(data)
	plan := SalvagePlan{Replica: base.ReplicaID(reader.ReadUint64()), Loss: readLoss(&reader)}
	return plan, reader.Finish()
}

// FindSalvagePlan returns the plan that entry holds, if any.
func FindSalvagePlan(entry *raft.Entry) (plan SalvagePlan, found bool) {
	if entry.Kind != raft.EntrySalvage {
		return SalvagePlan{}, false
	}
	plan, err := DecodeSalvagePlan(entry.Data)
	return plan, err == nil
}

// ComputeRangeLoss returns the records of shard that DiscardRange(keys) would remove. It does no I/O.
func (s *Store) ComputeRangeLoss(shard base.ShardID, keys engine.KeyRange) Loss {
	record := s.getCommitted(shard)
	return record.computeRangeLoss(record.keyspace, keys)
}

// FindUnreadableRecords reads the whole shard, except for damagedRanges, which are those of Damage. It is safe on any
// goroutine.
func (s *Store) FindUnreadableRecords(shard base.ShardID, damagedRanges []engine.KeyRange) (Loss, error) {
	record, err := s.findRecord(shard)
	if err != nil {
		return nil, err
	}
	loss := slices.Clone(record.discarded)
	for _, damaged := range damagedRanges {
		loss = append(loss, record.computeRangeLoss(record.keyspace, damaged)...)
	}
	for _, kind := range lossKinds {
		prefix := appendKeyspacePrefix(nil, kind, shard, record.keyspace)
		for _, part := range subtractRanges(engine.KeyRange{Start: prefix, End: makePrefixEnd(prefix)}, damagedRanges) {
			keys, err := s.engine.FindUnreadableValues(part)
			if err != nil {
				return nil, fmt.Errorf("shard=%d has damage whose keys are not located yet: %w", shard, err)
			}
			for _, key := range keys {
				loss = append(loss, makeSingleKeyRange(makeLossKey(kind, key[keyspacePrefixSize:])))
			}
		}
	}
	return loss, nil
}

// subtractRanges returns the parts of keys outside removed, which is sorted and disjoint.
func subtractRanges(keys engine.KeyRange, removed []engine.KeyRange) (parts []engine.KeyRange) {
	for _, next := range removed {
		if next.Overlaps(keys) {
			parts = append(parts, engine.KeyRange{Start: keys.Start, End: next.Start})
			keys.Start = next.End
		}
	}
	isEmpty := func(part engine.KeyRange) bool { return bytes.Compare(part.Start, part.End) >= 0 }
	return slices.DeleteFunc(append(parts, keys), isEmpty)
}

// AddDependentKeys returns unreadable together with the keys whose values depend on it through the unapplied entries.
// It does no I/O.
func (s *Store) AddDependentKeys(shard base.ShardID, unreadable Loss, entries []raft.Entry) (Loss, error) {
	record := s.getCommitted(shard)
	loss, _, err := record.replaceUndecidableEntries(unreadable, entries)
	return mergeRanges(loss), err
}

// replaceUndecidableEntries finds the commands with a lost condition, counter or request ID. Another replica may have
// applied and acknowledged such a command with either outcome, so the keys that it writes are lost too, and it is replaced
// by their deletion. The same holds after an earlier SalvagePlan, which another replica may have executed.
func (r *shardRecord) replaceUndecidableEntries(unreadable Loss, entries []raft.Entry) (Loss, []raft.Entry, error) {
	loss, replaced := slices.Clone(unreadable), slices.Clone(entries)
	var decoded command.Command
	for index := range replaced {
		entry := &replaced[index]
		if plan, found := FindSalvagePlan(entry); found {
			loss, entry.Kind, entry.Data = append(loss, plan.Loss...), raft.EntryNoop, nil
		}
		if entry.Kind != raft.EntryNormal {
			continue
		}
		if err := command.DecodeCommand(entry.Data, &decoded); err != nil {
			return nil, nil, err
		}
		if decoded.UndoTo != 0 && decoded.UndoTo != r.undoneTo {
			loss, entry.Kind, entry.Data = append(loss, undoLoss), raft.EntryNoop, nil
			continue
		}
		if !r.isUndecidable(&decoded, loss) {
			continue
		}
		var deletion command.Command
		for _, write := range decoded.Writes {
			deletion.Writes = append(deletion.Writes, command.Write{Key: write.Key, Delete: true})
			if !loss.ContainsKey(write.Key) {
				loss = append(loss, makeSingleKeyRange(makeLossKey(kindData, write.Key)))
			}
		}
		entry.Data = command.AppendCommand(nil, &deletion)
	}
	return loss, replaced, nil
}

// isUndecidable reports whether the outcome of a command depends on a record in loss. After a skipped undo, any record
// may differ from that of a replica which has applied it.
func (r *shardRecord) isUndecidable(decoded *command.Command, loss Loss) bool {
	skipsUndo := loss.SkipsUndo()
	isConditionLost := slices.ContainsFunc(decoded.Conditions, func(condition command.Condition) bool {
		return skipsUndo || loss.ContainsKey(condition.Key)
	})
	isCounterLost := slices.ContainsFunc(decoded.Writes, func(write command.Write) bool {
		return write.Add != nil && (skipsUndo || loss.ContainsKey(write.Key))
	})
	isRequestLost := len(decoded.RequestID) > 0 && (skipsUndo || loss.containsRequest(r.clock.period, decoded.RequestID))
	return isConditionLost || isCounterLost || isRequestLost
}

// SalvageShard atomically and durably drops the unreadable records, the history and the archive of shard, and applies
// entries, of which the last holds a SalvagePlan. With ErrCorrupt it has changed nothing, because more than the plan's
// Loss would be lost. No Batch may have uncommitted changes to the shard.
func (s *Store) SalvageShard(shard base.ShardID, entries []raft.Entry) error {
	batch := s.NewBatch()
	handle, err := batch.findHandle(shard)
	if err != nil {
		return err
	}
	plan, _ := FindSalvagePlan(&entries[len(entries)-1])
	original := handle.shardRecord
	defer handle.resetFilters(&s.filterBudget)
	if err := batch.applySalvage(handle, plan.Loss, entries); err != nil {
		handle.shardRecord = original
		handle.publishRecord()
		return err
	}
	// Which values are unreadable can change with a restart, so the result must be durable before it is copied.
	return errors.Join(batch.Commit(), s.Flush())
}

func (b *Batch) applySalvage(handle *shardHandle, confirmed Loss, entries []raft.Entry) error {
	b.markChanged(handle)
	unreadable := slices.Clone(handle.discarded)
	for _, lost := range confirmed {
		key := append(appendKeyspacePrefix(nil, keyKind(lost.Start[0]), handle.Shard, handle.keyspace), lost.Start[1:]...)
		// A value that has been overwritten since the plan is readable again, and stays.
		if _, err := b.readValue(key); errors.Is(err, ErrCorrupt) {
			b.writes.Delete(key)
			unreadable = append(unreadable, makeSingleKeyRange(lost.Start))
		} else if err != nil {
			return err
		}
	}
	loss, entries, err := handle.replaceUndecidableEntries(unreadable, entries)
	if err != nil {
		return err
	}
	if !confirmed.Covers(loss) {
		return fmt.Errorf("%w: shard=%d: the loss has grown since it was confirmed", ErrCorrupt, handle.Shard)
	}
	handle.Fault, handle.discarded = FaultNone, nil
	b.discardHistory(handle, entries)
	b.discardArchive(handle)
	b.discardTombstones(handle)
	for distance := range handle.filters {
		handle.filters[distance].release(&b.store.filterBudget) // Completing one would scan the unreadable records.
	}
	if err := b.Apply(handle.Shard, entries, nil); err != nil {
		return err
	}
	b.trimNoEffectRecords(handle, handle.Applied.Index)
	handle.effectsKnownAfter = handle.Applied.Index
	return nil
}

// discardHistory makes every snapshot up to the last of entries unreadable. It would show a lost key as absent.
func (b *Batch) discardHistory(handle *shardHandle, entries []raft.Entry) {
	handle.HistoryStart = max(handle.HistoryStart, handle.Applied.Epoch+1)
	for index := range entries {
		handle.HistoryStart = max(handle.HistoryStart, entries[index].Epoch+1)
	}
	handle.recentChanges = nil
	for _, kind := range [...]keyKind{kindChanges, kindUndo} {
		deletePrefix(b.writes, appendKeyspacePrefix(nil, kind, handle.Shard, handle.keyspace))
	}
}
