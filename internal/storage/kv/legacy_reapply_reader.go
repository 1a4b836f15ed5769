package kv

import (
	"cmp"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/legacyreapply"
	"github.com/puvela/twinkv/internal/storage/reapply"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// This file reads what package legacyreapply has left in a shard.

// IsWithinReapplication reports whether the image is from between two parts of one transaction. It is false if a client
// has written since, or if the position is unreadable.
func (s *Image) IsWithinReapplication() bool {
	for count := countPromotions(s.record.Applied.Term); count > countPromotions(s.record.clock.lastTerm); count-- {
		if position, err := s.readPosition(count); err == nil && position.result.Version != 0 {
			return position.fingerprint > 0
		}
	}
	return false
}

// readPosition returns the zero value if there is no record.
func (s *Image) readPosition(promotionCount uint32) (requestRecord, error) {
	return s.readReapplicationRecord(promotionCount)
}

// readReapplicationRecord takes what follows the ID of the position.
func (s *Image) readReapplicationRecord(promotionCount uint32, suffix ...byte) (requestRecord, error) {
	key := legacyreapply.AppendRecordID(schema.AppendPeriodPrefix(nil, s.record.Shard, s.record.keyspace, schema.ReapplicationPeriod), promotionCount, nil)
	value, found, err := s.view.Get(append(key, suffix...), nil)
	if !found || err != nil {
		return requestRecord{}, err
	}
	return decodeRequestRecord(value)
}

func (s *Image) readLegacyPosition(generation base.Generation) (base.Version, error) {
	stored, err := s.readPosition(uint32(generation))
	return legacyreapply.ComputeWholePosition(stored.result.Version, stored.fingerprint), err
}

// FindPartialEpochs returns the lowest and the highest of the snapshot epochs from first to last that have only some parts
// of a transaction that was reapplied below version.V5. Both are zero if there is none.
func (s *Image) FindPartialEpochs(first, last base.Epoch) (lowest, highest base.Epoch, err error) {
	addEpochs := func(start, end base.Epoch) {
		if start, end = max(start, first), min(end, last); start <= end {
			lowest, highest = min(cmp.Or(lowest, start), start), max(highest, end)
		}
	}
	err = s.visitInterruptedEpochs(addEpochs)
	for count := countPromotions(s.record.Applied.Term); count > 0 && err == nil; count-- {
		if err = s.visitUnrecordedPartialEpochs(count, first, addEpochs); err != nil {
			break
		}
		prefix := append(legacyreapply.AppendRecordID(schema.AppendPeriodPrefix(nil, s.record.Shard, s.record.keyspace, schema.ReapplicationPeriod), count, nil), 0)
		err = engine.ScanValues(s.view, prefix, schema.MakePrefixEnd(prefix), func(_, value []byte) (bool, error) {
			parts, err := decodeRequestRecord(value)
			if err != nil {
				return false, err
			}
			release, err := s.readReapplicationRecord(count, legacyreapply.ReleaseSuffix)
			if err != nil {
				return false, err
			}
			if release.result.Version == parts.result.Version {
				parts.epoch = max(parts.epoch, base.Epoch(release.fingerprint))
			}
			position, err := s.readPosition(count)
			isPartial := position.result.Version == parts.result.Version && position.fingerprint > 0 && s.IsWithinReapplication()
			if isPartial || s.isWithinRevert(count, parts.result.Version) {
				parts.epoch = last
			}
			addEpochs(base.Epoch(parts.fingerprint)+1, parts.epoch)
			return true, err
		})
	}
	return lowest, highest, s.damage.observeError(s.record.Shard, err)
}

// visitInterruptedEpochs visits all epochs after the last part of an unfinished transaction, unless a client has written since.
func (s *Image) visitInterruptedEpochs(visit func(start, end base.Epoch)) error {
	last, clientPromotionCount := computeEndedGeneration(s.record.Applied.Term), computeEndedGeneration(s.record.clock.lastTerm)
	if last == clientPromotionCount {
		return nil
	}
	state := s.record.copyReapplyState()
	err := state.ConvertLegacyProgress(imageRecords{s}, last)
	for generation := last; generation > clientPromotionCount; generation-- {
		if progress := state.FindProgress(generation); progress != nil && progress.Legacy.Interruption != reapply.InterruptionNone {
			visit(progress.LastEpoch+1, base.MaxEpoch)
		}
	}
	return err
}

// imageRecords implements reapply.RecordReader.
type imageRecords struct{ image *Image }

func (r imageRecords) LoadRecord(id []byte) (reapply.Record, bool, error) {
	value, isFound, err := r.image.view.Get(r.image.record.makeEngineKey(recordloss.MakeRequestKey(schema.ReapplicationPeriod, id)), nil)
	if !isFound || err != nil {
		return reapply.Record{}, false, err
	}
	stored, err := decodeRequestRecord(value)
	return stored.convertToReapplyRecord(), true, err
}

// isWithinRevert is IsWithinReapplication for the revert that starts with the transaction first, in the exports of promotionCount.
func (s *Image) isWithinRevert(promotionCount uint32, first base.Version) bool {
	for count := countPromotions(s.record.Applied.Term); count > countPromotions(s.record.clock.lastTerm); count-- {
		if position, err := s.readPosition(count); err == nil && position.result.Version != 0 {
			revert, _ := s.readReapplicationRecord(count, legacyreapply.PartialRevertSuffix) // It is zero if it is unreadable.
			return count == promotionCount && revert.result.Version == first
		}
	}
	return false
}

// A part ended once it reached minLegacyPartSize. Each write and request ID counted as at least minLegacyItemSize.
const (
	minLegacyPartSize = 1 << 20
	minLegacyItemSize = minLegacyPartSize / 1000
)

// visitUnrecordedPartialEpochs visits the ranges of snapshot epochs, including all from first on, that may have only some parts
// of a transaction. It replaces the records of parts if the first Reapplication after the promotion was below version.V4.
func (s *Image) visitUnrecordedPartialEpochs(promotionCount uint32, first base.Epoch, visit func(start, end base.Epoch)) error {
	position, err := s.readPosition(promotionCount)
	if err != nil || position.result.Version == 0 {
		return err
	}
	if first, err := s.readReapplicationRecord(promotionCount, legacyreapply.RecordedPartsSuffix); first.result.Version != 0 || err != nil {
		return err
	}
	if position.fingerprint > 0 && s.IsWithinReapplication() {
		visit(position.epoch+1, base.MaxEpoch)
	}
	if first > position.epoch && position.fingerprint == 0 || s.record.HistoryStart > position.epoch {
		return nil
	}
	return s.visitLargeReapplications(position, visit)
}

// visitLargeReapplications visits the snapshots within consecutive reapplied writes, once those have the size of a part. The
// history has no transactions, so many small ones count too.
func (s *Image) visitLargeReapplications(position requestRecord, visit func(start, end base.Epoch)) (readErr error) {
	size, start := 0, max(s.record.HistoryStart, 1)
	if start > s.record.RecoveredEpoch+1 { // The history of the first parts may have expired.
		size = minLegacyPartSize
	}
	end := position.epoch + 1
	if position.fingerprint > 0 { // The next change ends the partial snapshots of an abandoned transaction.
		end = base.MaxEpoch
	}
	err := pastReader{s.view, &s.record, end}.scanChanges(start, end, func(c change) {
		if size >= minLegacyPartSize && (c.isReapplied || c.epoch > position.epoch) {
			visit(start, c.epoch)
		}
		if start = c.epoch + 1; !c.isReapplied {
			size = 0
		} else if size < minLegacyPartSize && readErr == nil {
			var value schema.Value
			value, readErr = pastReader{s.view, &s.record, start}.getValue(c.key)
			size += max(len(c.key)+len(value.Body), minLegacyItemSize)
		}
	})
	return cmp.Or(err, readErr)
}
