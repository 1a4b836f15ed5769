package kv

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// promotedShard applies commands to shard 0 after promotionCount promotions.
type promotedShard struct {
	t              testing.TB
	store          *Store
	promotionCount uint32
	epoch          base.Epoch
	// legacy selects the format of reapplyTransaction.
	legacy *command.LegacyReapplication
}

func newPromotedShard(t *testing.T) *promotedShard {
	return &promotedShard{t: t, store: buildStore(t, newTestEngine(), Options{}, 0, nil), promotionCount: 1, epoch: 1}
}

func (s *promotedShard) applyCommand(data []byte) command.Status { return s.applyEntry(data).Status }

func (s *promotedShard) applyEntry(data []byte) command.Result {
	state, _ := s.store.GetShardState(0)
	entry := raft.Entry{
		Index: state.Applied.Index + 1, Term: base.MakeRecoveryTerm(s.promotionCount*base.RecoveriesPerGeneration) + 1,
		Kind: raft.EntryNormal, Epoch: s.epoch, Data: data, Time: 60 * uint32(state.Applied.Index),
	}
	batch, results := s.store.NewBatch(), make([]command.Result, 1)
	require.NoError(s.t, batch.Apply(0, []raft.Entry{entry}, results))
	require.NoError(s.t, batch.Commit())
	return results[0]
}

func (s *promotedShard) deleteKey(key string, deleteCount int) {
	deletes := slices.Repeat([]command.Write{{Key: []byte(key), Delete: true}}, deleteCount)
	for writes := range slices.Chunk(deletes, command.MaxOperationCount) {
		require.Equal(s.t, command.StatusApplied, s.applyCommand(command.AppendCommand(nil, &command.Command{Writes: writes})))
	}
}

func (s *promotedShard) previewReapplication(key string) command.Status {
	return s.applyCommand(encodeReapplication(&command.Reapplication{
		Version: 1, IsDryRun: true, Writes: []command.ExportedWrite{{Write: command.Write{Key: []byte(key)}, Version: 1}},
		ReapplicationRules: command.ReapplicationRules{Generation: base.Generation(s.promotionCount)},
	}))
}

func (s *promotedShard) countRequestRecords() int {
	return len(slices.DeleteFunc(listKeys(s.t, s.store.engine), func(key string) bool { return schema.Kind(key[0]) != schema.KindRequest }))
}

func TestDeletesBeyondTombstoneLimitAreUnknown(t *testing.T) {
	shard := newPromotedShard(t)
	shard.deleteKey("deleted", maxTombstoneCount)
	require.Equal(t, command.StatusConditionFailed, shard.previewReapplication("deleted"))
	require.Equal(t, command.StatusApplicable, shard.previewReapplication("other"))
	shard.deleteKey("other", 1)
	shard.deleteKey("third", 1)
	require.Equal(t, command.StatusDeletesUnknown, shard.previewReapplication("other"))
	require.Zero(t, shard.countRequestRecords())
}

func TestTombstonesBelongToOnePromotion(t *testing.T) {
	shard := newPromotedShard(t)
	shard.promotionCount = 0
	shard.deleteKey("first", 1)
	require.Zero(t, shard.countRequestRecords())
	shard.promotionCount++
	shard.deleteKey("first", 1)
	shard.promotionCount++
	require.Equal(t, command.StatusApplicable, shard.previewReapplication("first"))
	shard.deleteKey("second", 1)
	require.Equal(t, command.StatusApplicable, shard.previewReapplication("first"))
	require.Equal(t, command.StatusConditionFailed, shard.previewReapplication("second"))
	require.Equal(t, 2, shard.countRequestRecords())
}

func TestDeletesOfFirstReleaseAreUnknown(t *testing.T) {
	shard := newPromotedShard(t)
	shard.epoch = 0
	shard.deleteKey("first", 1)
	shard.epoch++
	shard.deleteKey("second", 1)
	require.Equal(t, command.StatusDeletesUnknown, shard.previewReapplication("first"))
}

// The old site may have forgotten the rejection and executed a retry, which a reconcile must not put back.
func TestReplayedRejectionHasTombstone(t *testing.T) {
	shard, key := newPromotedShard(t), []byte("key")
	rejected := command.AppendCommand(nil, &command.Command{
		RequestID: key, Conditions: []command.Condition{{Key: key, Version: 1}}, Writes: []command.Write{{Key: key}},
	})
	shard.promotionCount = 0
	shard.applyCommand(rejected)
	shard.promotionCount = 1
	shard.applyCommand(command.AppendVersion3PromotionMarker(nil))
	recordCount := shard.countRequestRecords()
	require.Equal(t, command.StatusConditionFailed, shard.applyCommand(rejected))
	require.Equal(t, recordCount+2, shard.countRequestRecords(), "one tombstone for the request ID, and one for the key")
}

func TestExpiredKeyIsUnknownBeyondConditionLimit(t *testing.T) {
	shard := newPromotedShard(t)
	shard.applyCommand(command.AppendVersion4PromotionMarker(nil))
	requireAbsence := func(firstIndex, keyCount int) {
		put := command.Command{Writes: []command.Write{{Key: []byte("a"), Expiry: command.Expiry{TTL: 1}}}}
		for index := range keyCount {
			put.Conditions = append(put.Conditions, command.Condition{Key: fmt.Append(nil, firstIndex+index)})
		}
		require.Equal(t, command.StatusApplied, shard.applyCommand(command.AddStamp(command.AppendCommand(nil, &put), command.Stamp{Monotonic: 1})))
	}
	for index := 0; index < maxTombstoneCount; index += command.MaxOperationCount {
		requireAbsence(index, command.MaxOperationCount)
	}
	requireAbsence(0, 1)
	require.Equal(t, command.StatusApplicable, shard.previewReapplication("hold"))
	requireAbsence(maxTombstoneCount, 1)
	require.Equal(t, command.StatusDeletesUnknown, shard.previewReapplication("hold"))
}
