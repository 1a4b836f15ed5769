package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/enginetest"
	"github.com/puvela/twinkv/internal/storage/replicamerge"
)

// The target cannot read a key, and the lagging replica cannot read the position that made the shard refuse a write of it.
func TestMergeExecutesNoHeldWrite(t *testing.T) {
	key, rules := []byte("key"), command.ReapplicationRules{Generation: 1}
	part := makeVersion4Reapplication(1, "part", rules)
	part.Legacy.RemainingPartCount = 1
	createKey := func(value string) []byte {
		return command.AppendCommand(nil, &command.Command{
			Conditions: []command.Condition{{Key: key}}, Writes: []command.Write{{Key: key, Value: []byte(value)}},
		})
	}
	var entries []raft.Entry
	for index, data := range [][]byte{
		encodeReapplication(part),
		createKey("held"),
		encodeReapplication(&command.Reapplication{Legacy: &command.LegacyReapplication{TracksCommandConflicts: true, HoldAction: command.HoldRelease}, IsDryRun: true, ReapplicationRules: rules}),
		createKey("acknowledged"),
		new(replicamerge.Plan).Encode(),
	} {
		entries = append(entries, raft.Entry{Index: base.LogIndex(index + 1), Term: base.MakeRecoveryTerm(base.RecoveriesPerGeneration) + 1, Data: data})
	}
	entries[4].Kind = raft.EntrySalvage
	buildDamagedStore := func(appliedCount int, makeKey func(*shardHandle) []byte) *Store {
		database := enginetest.NewOpenDisk(ListEngineKinds())
		store := buildStore(t, database.GetEngine(), Options{}, 0, entries[:appliedCount])
		database.DamageValue(makeKey(store.getHandle(0)))
		_, _, err := store.engine.Get(makeKey(store.getHandle(0)), nil)
		require.ErrorIs(t, err, ErrCorrupt)
		return store
	}
	target := buildDamagedStore(4, func(handle *shardHandle) []byte { return handle.appendDataKey(nil, key) })
	lagging := buildDamagedStore(1, func(handle *shardHandle) []byte {
		return handle.makeEngineKey(makePositionLossKey(1))
	})
	sources := []*replicamerge.Source{surveyStore(t, target, entries), surveyStore(t, lagging, entries)}
	patch, err := MergeReplicas(sources[0], sources, entries[4].Index)
	require.NoError(t, err)
	require.True(t, patch.Loss.ContainsKey(key), "records=%q", patch.records)
}
