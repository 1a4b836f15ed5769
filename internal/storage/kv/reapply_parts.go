package kv

import (
	"cmp"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/storage/engine"
)

// recordPart notes the epoch of one part of a transaction. It changes nothing if it fails.
func (r reapplier) recordPart() error {
	key := codec.AppendUvarint(append(r.makeRecordKey(nil), 0), r.Version)
	parts, found, err := r.batch.loadRequestRecord(key)
	if err != nil {
		return err
	}
	if !found {
		parts.fingerprint = uint64(r.batch.epoch)
	}
	r.saveRecord(key, parts.fingerprint)
	return nil
}

// FindPartialEpochs returns the lowest and the highest of the snapshot epochs from first to last that have only some parts
// of a reapplied transaction. Both are zero if there is none.
func (s *Image) FindPartialEpochs(first, last base.Epoch) (lowest, highest base.Epoch, err error) {
	for count := countPromotions(s.record.Applied.Term); count > 0 && err == nil; count-- {
		prefix := append(appendReapplicationID(appendPeriodPrefix(nil, s.record.Shard, s.record.keyspace, reapplicationPeriod), count, nil), 0)
		err = engine.ScanValues(s.view, prefix, makePrefixEnd(prefix), func(_, value []byte) (bool, error) {
			parts, err := decodeRequestRecord(value)
			if err != nil {
				return false, err
			}
			position, err := s.readPosition(count)
			start, end := max(base.Epoch(parts.fingerprint)+1, first), min(parts.epoch, last)
			if position.result.Version == parts.result.Version && position.fingerprint > 0 && s.IsWithinReapplication() {
				end = last
			}
			if start <= end {
				lowest, highest = min(cmp.Or(lowest, start), start), max(highest, end)
			}
			return true, err
		})
	}
	return lowest, highest, s.damage.observeError(s.record.Shard, err)
}
