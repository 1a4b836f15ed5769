package kv

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// Fault says why a shard refuses to apply entries and to be read. An image, a salvage or a local repair clears it.
// A failed read sets no Fault, because the shard's other keys are still current.
type Fault uint8

const (
	// FaultNone means that every read returns either the right data or an error.
	FaultNone Fault = iota
	// FaultApply means that the entry after Applied needed a record that is unreadable. It is not stored, so a
	// restart tries the entry again, as DiscardAuxiliaryDamage does.
	FaultApply
	// FaultDiscarded means that DiscardRange has removed records of the shard. It is stored.
	FaultDiscarded
)

func (r *shardRecord) checkFault() error {
	if r.Fault != FaultNone {
		return fmt.Errorf("%w: shard=%d needs an image from another replica", ErrCorrupt, r.Shard)
	}
	return nil
}

// damageSet collects the shards whose reads have failed. It is safe for concurrent use.
type damageSet struct {
	mutex  sync.Mutex
	shards map[base.ShardID]bool
	// archiveIndexes maps a base.ShardID to the base.LogIndex of the archived entry whose read has failed last.
	archiveIndexes sync.Map
}

// observeArchiveError is observeError for the read of the archived entry at index.
func (d *damageSet) observeArchiveError(shard base.ShardID, index base.LogIndex, err error) error {
	if errors.Is(d.observeError(shard, err), ErrCorrupt) {
		d.archiveIndexes.Store(shard, index)
	}
	return err
}

// hasUnreadableArchiveEntry repeats the last failed read of the archive of handle.
func (s *Store) hasUnreadableArchiveEntry(handle *shardHandle) bool {
	stored, _ := s.damage.archiveIndexes.LoadAndDelete(handle.Shard)
	index, hasFailed := stored.(base.LogIndex)
	verifyRecord := func(cursor engine.Cursor) (bool, error) { return false, engine.VerifyValue(cursor) }
	return hasFailed && index >= handle.ArchiveFirst && scanArchive(s.engine, handle.Shard, index, verifyRecord) != nil
}

// observeError adds shard if err reports damage. It returns err.
func (d *damageSet) observeError(shard base.ShardID, err error) error {
	if errors.Is(err, ErrCorrupt) {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.shards[shard] = true
	}
	return err
}

// Damage is the result of TakeDamage.
type Damage struct {
	// Shards have unreadable records that were found since the previous call. They are sorted.
	Shards []base.ShardID
	// Ranges are unreadable, even for new records, until DiscardRange or a successful RecheckDamagedRanges.
	Ranges []engine.KeyRange
	// RecoveredRanges and FileCount are those of engine.Damage.
	RecoveredRanges []engine.KeyRange
	FileCount       int
}

// TakeDamage does no I/O. It is safe on any goroutine.
func (s *Store) TakeDamage() Damage {
	found := s.engine.TakeDamage()
	s.damage.mutex.Lock()
	defer s.damage.mutex.Unlock()
	defer clear(s.damage.shards)
	for _, key := range found.Keys {
		if len(key) < schema.ShardPrefixSize {
			continue
		}
		shard := base.ShardID(binary.BigEndian.Uint32(key[1:]))
		if s.damage.shards[shard] = true; schema.Kind(key[0]) == schema.KindArchive {
			s.damage.archiveIndexes.Store(shard, base.LogIndex(binary.BigEndian.Uint64(key[schema.ShardPrefixSize:])))
		}
	}
	return Damage{
		Shards: slices.Sorted(maps.Keys(s.damage.shards)), Ranges: found.Ranges, RecoveredRanges: found.RecoveredRanges,
		FileCount: found.FileCount,
	}
}

// RecheckDamagedRanges reads Damage.Ranges again, and returns those that are still unreadable. It must precede every
// decision to drop their records. It is safe on any goroutine.
func (s *Store) RecheckDamagedRanges() engine.RangeSet { return s.engine.RecheckDamagedRanges() }

func overlapsPrefix(keys engine.KeyRange, prefix []byte) bool {
	return keys.Overlaps(engine.KeyRange{Start: prefix, End: schema.MakePrefixEnd(prefix)})
}

func overlapsKeyspace(keys engine.KeyRange, shard base.ShardID, keyspace schema.KeyspaceID) bool {
	return slices.ContainsFunc(schema.LocalKeyspaceKinds, func(kind schema.Kind) bool {
		return overlapsPrefix(keys, schema.AppendKeyspacePrefix(nil, kind, shard, keyspace))
	})
}

// overlapsEffects reports whether keys may include records for ReadEffect.
func overlapsEffects(keys engine.KeyRange, shard base.ShardID) bool {
	return overlapsPrefix(keys, schema.AppendShardPrefix(nil, schema.KindNoEffect, shard)) || overlapsPrefix(keys, schema.AppendShardPrefix(nil, schema.KindInstalledPart, shard))
}

// IsShardInRange reports whether DiscardRange(keys) can remove keys or deduplication records of shard.
func IsShardInRange(shard base.ShardID, keys engine.KeyRange) bool {
	return overlapsKeyspace(keys, shard, 0) || overlapsKeyspace(keys, shard, 1)
}

// IsArchiveInRange reports whether DiscardRange(keys) would remove archived entries of shard, or records for ReadEffect.
func (s *Store) IsArchiveInRange(shard base.ShardID, keys engine.KeyRange) bool {
	return overlapsPrefix(keys, schema.AppendShardPrefix(nil, schema.KindArchive, shard)) && s.getCommitted(shard).ArchiveFirst != 0 ||
		overlapsEffects(keys, shard) && s.getCommitted(shard).noEffectFirst != 0
}

// DiscardRange durably removes an unreadable range. A shard that loses keys or deduplication records gets
// FaultDiscarded first, and one that loses archived entries loses its whole archive. The records that are also in
// memory are written again. No Batch may have uncommitted changes, and no other call may change a shard meanwhile.
func (s *Store) DiscardRange(keys engine.KeyRange) error {
	batch := s.NewBatch()
	batch.writes.DeleteRange(keys.Start, keys.End)
	s.writeMetadata(batch.writes)
	for shard := range base.ShardID(len(s.getHandles())) {
		handle := s.findHandle(shard)
		if handle == nil {
			continue
		}
		if installer := handle.installer; installer != nil {
			if overlapsKeyspace(keys, shard, installer.keyspace) {
				installer.fault = FaultDiscarded
				installer.discarded = slices.Concat(installer.discarded, recordloss.ComputeRangeLoss(handle.Shard, installer.keyspace, keys))
			}
			batch.writes.Set(schema.AppendKeyspacePrefix(nil, schema.KindInstall, shard, installer.keyspace), nil, nil)
		}
		if handle.exists {
			batch.prepareDiscard(handle, keys)
		}
	}
	if err := batch.Commit(); err != nil {
		return err
	}
	return s.Flush()
}

// prepareDiscard makes the record of a shard true without the records in keys.
func (b *Batch) prepareDiscard(handle *shardHandle, keys engine.KeyRange) {
	b.markChanged(handle)
	if overlapsKeyspace(keys, handle.Shard, handle.keyspace) {
		handle.Fault = FaultDiscarded
		handle.discarded = slices.Concat(handle.discarded, recordloss.ComputeRangeLoss(handle.Shard, handle.keyspace, keys))
	}
	if overlapsPrefix(keys, schema.AppendShardPrefix(nil, schema.KindArchive, handle.Shard)) {
		b.discardArchive(handle)
	}
	if overlapsEffects(keys, handle.Shard) {
		b.trimNoEffectRecords(handle, handle.noEffectLast)
	}
}
