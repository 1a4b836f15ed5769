package kv

import (
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// AuxiliaryDamage names the unreadable records of a shard that are not part of its replicated state. Replicas retain
// different amounts of them anyway, so one replica can drop them without the others.
type AuxiliaryDamage struct {
	// IncludesHistory is set if earlier snapshots cannot be read completely.
	IncludesHistory bool
	// IncludesArchive is set if archived entries, or the records for HasEffect, are unreadable.
	IncludesArchive bool
}

// FindAuxiliaryDamage reads the whole shard. It returns ErrCorrupt if a key or a request ID is unreadable too, and the
// zero value if the device has failed only for a time. It is safe on any goroutine.
func (s *Store) FindAuxiliaryDamage(shard base.ShardID) (AuxiliaryDamage, error) {
	damagedRanges := s.RecheckDamagedRanges()
	loss, err := s.FindUnreadableRecords(shard, damagedRanges)
	if err != nil {
		return AuxiliaryDamage{}, err
	}
	if len(loss) > 0 {
		return AuxiliaryDamage{}, fmt.Errorf("%w: shard=%d has unreadable keys or request IDs", ErrCorrupt, shard)
	}
	return s.FindUnreadableAuxiliaryRecords(shard, damagedRanges), nil
}

// FindUnreadableAuxiliaryRecords is FindAuxiliaryDamage without the keys and request IDs. It does not read damagedRanges.
func (s *Store) FindUnreadableAuxiliaryRecords(shard base.ShardID, damagedRanges engine.RangeSet) AuxiliaryDamage {
	isUnreadable := func(prefix []byte) bool {
		keys := engine.KeyRange{Start: prefix, End: schema.MakePrefixEnd(prefix)}
		if slices.ContainsFunc(damagedRanges, keys.Overlaps) {
			return true
		}
		found, err := engine.FindUnreadableValues(s.engine, keys)
		return err != nil || len(found) > 0
	}
	record := s.getCommitted(shard)
	return AuxiliaryDamage{
		IncludesHistory: record.Fault == FaultDiscarded || slices.ContainsFunc(schema.HistoryKinds[:], func(kind schema.Kind) bool {
			return isUnreadable(schema.AppendKeyspacePrefix(nil, kind, shard, record.keyspace))
		}),
		IncludesArchive: isUnreadable(schema.AppendShardPrefix(nil, schema.KindArchive, shard)) ||
			isUnreadable(schema.AppendShardPrefix(nil, schema.KindNoEffect, shard)) || isUnreadable(schema.AppendShardPrefix(nil, schema.KindInstalledPart, shard)),
	}
}

// DiscardAuxiliaryDamage drops the records that FindAuxiliaryDamage has named, and clears the shard's Fault. With
// ErrCorrupt it has changed nothing, because the shard lacks other records. No Batch may have uncommitted changes to the
// shard.
func (s *Store) DiscardAuxiliaryDamage(shard base.ShardID, damage AuxiliaryDamage) error {
	batch := s.NewBatch()
	handle, err := batch.findHandle(shard)
	if err != nil {
		return err
	}
	if len(handle.discarded) > 0 {
		return handle.checkFault()
	}
	if handle.Fault == FaultDiscarded {
		if err := batch.rebuildExpiryIndex(handle); err != nil {
			return err
		}
	}
	batch.markChanged(handle)
	if damage.IncludesHistory || handle.Fault == FaultDiscarded {
		batch.discardHistory(handle)
	}
	if damage.IncludesArchive {
		batch.discardArchive(handle)
		batch.trimNoEffectRecords(handle, handle.Applied.Index)
	}
	handle.Fault = FaultNone
	return batch.Commit()
}
