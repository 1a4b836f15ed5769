package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// A replica applies the failed entry again, which must not find its own position.
func TestUnreadableRewindLeavesReapplicationPosition(t *testing.T) {
	shard := newPromotedShard(t)
	shard.applyCommand(command.AppendRestoration(nil, []command.RequestRecord{{Rewind: &command.Rewind{First: 1, End: 2}}}))
	state, _ := shard.store.GetShardState(0)
	batch := shard.store.NewBatch()
	handle, err := batch.findHandle(0)
	require.NoError(t, err)
	batch.writes.Set(append(schema.AppendPeriodPrefix(nil, 0, handle.keyspace, handle.clock.period), makeSlotID(nil, 0)...), []byte{0xff}, nil)
	require.NoError(t, batch.Commit())
	expectedCount := shard.countRequestRecords()

	revertEnd := makeReapplication(1, string(command.MakeRewindEnd(&command.Rewind{First: 1}, 1).RequestID), command.ReapplicationRules{})
	entry := raft.Entry{
		Index: state.Applied.Index + 1, Term: state.Applied.Term, Kind: raft.EntryNormal, Epoch: shard.epoch,
		Data: encodeReapplication(revertEnd),
	}
	batch = shard.store.NewBatch()
	require.ErrorIs(t, batch.Apply(0, []raft.Entry{entry}, nil), ErrCorrupt)
	require.NoError(t, batch.Commit())
	require.Equal(t, expectedCount, shard.countRequestRecords())
	require.Nil(t, handle.reapplyState)
}

func TestReappliedRequestInLaterSlotDoesNotCountAsImported(t *testing.T) {
	shard := newPromotedShard(t)
	for version := range base.Version(2) {
		require.Equal(t, command.StatusApplied, shard.reapplyRequest(version+1, "repeated", command.ReapplicationRules{}))
	}
	view, err := shard.store.OpenView(0)
	require.NoError(t, err)
	defer view.Close()
	var versions []base.Version
	for record, err := range view.IterateRequests(0, base.MaxEpoch) {
		require.NoError(t, err)
		require.False(t, record.IsInLaterSlot)
		versions = append(versions, record.Result.Version)
	}
	require.Equal(t, []base.Version{1, 2}, versions)
}
