package kv

import (
	"errors"
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// maxSalvageBatchSize bounds the batches in which a salvage writes the records that it has recovered.
const maxSalvageBatchSize = 4 << 20

// ErrSalvageRefused reports a SalvagePatch that does not fit the replica or the plan. The shard is unchanged.
var ErrSalvageRefused = errors.New("the salvage is refused")

// SalvagePatch takes one replica from the applied entry Base to the state after a replicamerge.Plan.
type SalvagePatch struct {
	Base raft.EntryID
	Loss recordloss.Loss
	// records are the new contents of replaced, which covers Loss. Their keys are like the bounds of a Loss.
	replaced recordloss.Loss
	records  []recordloss.Record
	// unreadable is the part of replaced that the replica cannot read.
	unreadable recordloss.Loss
	result     shardRecord
}

// GetPlanID returns the ID of the entry that holds the replicamerge.Plan.
func (p *SalvagePatch) GetPlanID() raft.EntryID { return p.result.Applied.EntryID }

// Encode returns the input of DecodeSalvagePatch.
func (p *SalvagePatch) Encode() []byte {
	buffer := codec.AppendBytes(raft.AppendEntryID(nil, p.Base), p.result.appendTo(nil))
	for _, loss := range []recordloss.Loss{p.Loss, p.replaced, p.unreadable} {
		buffer = loss.AppendTerminated(buffer)
	}
	return recordloss.AppendRecords(buffer, p.records)
}

// DecodeSalvagePatch returns a patch that aliases data.
func DecodeSalvagePatch(data []byte) (*SalvagePatch, error) {
	reader := codec.MakeReader(data)
	patch := &SalvagePatch{Base: raft.ReadEntryID(&reader)}
	var err error
	patch.result, err = decodeShardRecord(0, reader.ReadBytes())
	patch.Loss, patch.replaced, patch.unreadable = recordloss.Read(&reader), recordloss.Read(&reader), recordloss.Read(&reader)
	patch.records = recordloss.ReadRecords(&reader)
	return patch, errors.Join(err, reader.Finish())
}

// SalvageShard durably applies patch, and drops the history and the archive of shard. After a crash the
// shard has either the result, or all that it could read before. No Batch may have uncommitted changes to the shard.
func (s *Store) SalvageShard(shard base.ShardID, patch *SalvagePatch) error {
	batch := s.NewBatch()
	handle, err := batch.findHandle(shard)
	if err != nil {
		return err
	}
	if applied := handle.Applied.EntryID; applied != patch.Base {
		return fmt.Errorf("%w: shard=%d has applied entry=%v, expected %v", ErrSalvageRefused, shard, applied, patch.Base)
	}
	if !patch.unreadable.Covers(recordloss.Merge(handle.discarded)) {
		return fmt.Errorf("%w: shard=%d has discarded records since its survey", ErrSalvageRefused, shard)
	}
	// The unreadable records can exceed any batch. They count as discarded until the last one commits.
	batch.markChanged(handle)
	handle.Fault, handle.discarded = FaultDiscarded, patch.unreadable
	batch.deleteRecords(handle, patch.unreadable)
	if err := batch.rebuildExpiryIndex(handle); errors.Is(err, ErrCorrupt) {
		return fmt.Errorf("%w: shard=%d has new damage since its survey", ErrSalvageRefused, shard)
	} else if err != nil {
		return err
	}
	var remaining []recordloss.Record
	for _, record := range patch.records {
		if !patch.unreadable.ContainsRecord(record.Key) {
			remaining = append(remaining, record)
			continue
		}
		batch.restoreRecord(handle, handle.makeEngineKey(record.Key), record.Value)
		if batch.writes.GetSize() > maxSalvageBatchSize {
			if err := batch.Commit(); err != nil {
				return err
			}
		}
	}
	batch.deleteRecords(handle, patch.replaced.Subtract(patch.unreadable))
	for _, record := range remaining {
		batch.restoreRecord(handle, handle.makeEngineKey(record.Key), record.Value)
	}
	batch.adoptSalvagedRecord(handle, &patch.result)
	handle.clock.lost = patch.computeLostRequests(s.windowSeconds)
	// Which values are unreadable can change with a restart, so the result must be durable before it is copied.
	return errors.Join(batch.Commit(), s.Flush())
}

func (b *Batch) deleteRecords(handle *shardHandle, deleted recordloss.Loss) {
	for _, lost := range deleted {
		if keys := handle.makeEngineRange(lost); recordloss.IsSingleKey(lost) {
			b.writes.Delete(keys.Start)
		} else {
			b.writes.DeleteRange(keys.Start, keys.End)
		}
	}
}

func (b *Batch) adoptSalvagedRecord(handle *shardHandle, result *shardRecord) {
	b.markChanged(handle)
	handle.Fault, handle.discarded = FaultNone, nil
	handle.Applied, handle.clock, handle.HistoryBounds = result.Applied, result.clock, result.HistoryBounds
	handle.extensions = result.extensions
	b.markFeedLoss(handle, handle.Applied.Epoch)
	handle.resetFilters(&b.store.filterBudget)
	b.discardHistory(handle)
	b.discardArchive(handle)
	b.trimNoEffectRecords(handle, handle.Applied.Index)
	handle.effectsKnownAfter, handle.salvageIndex = handle.Applied.Index, handle.Applied.Index
}

// GetSalvageIndex returns the index of the last salvage of shard, or zero. It is safe on any goroutine.
func (s *Store) GetSalvageIndex(shard base.ShardID) base.LogIndex {
	return s.getCommitted(shard).salvageIndex
}

// discardHistory makes every snapshot up to the applied entry unreadable. It would show a lost key as absent.
func (b *Batch) discardHistory(handle *shardHandle) {
	handle.dropSnapshotsThrough(handle.Applied.Epoch)
	handle.recentChanges = nil
	handle.Feed.ExpireItems(base.MaxEpoch)
	for _, kind := range schema.HistoryKinds {
		schema.DeletePrefix(b.writes, schema.AppendKeyspacePrefix(nil, kind, handle.Shard, handle.keyspace))
	}
}
