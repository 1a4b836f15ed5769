package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
)

func TestReplayOnlyWritesNothingAndKeepsItsToken(t *testing.T) {
	overlay := engine.NewOverlayEngine(nil, ListEngineKinds())
	store, err := Open(overlay, Options{})
	require.NoError(t, err)
	encodeInsert := func(requestID, key string) []byte {
		return command.AppendCommand(nil, &command.Command{
			RequestID: []byte(requestID), Conditions: []command.Condition{{Key: []byte(key)}}, Writes: []command.Write{{Key: []byte(key)}},
		})
	}
	var entries []raft.Entry
	for index, data := range [][]byte{
		command.ReplayOnly{Token: recoverytoken.First + 2, Command: encodeInsert("id", "key")}.Encode(),
		encodeInsert("id", "key"),
		command.ReplayOnly{Token: recoverytoken.First + 1, Command: encodeInsert("id", "key")}.Encode(),
		command.ReplayOnly{Token: recoverytoken.First + 1, Command: encodeInsert("id", "other")}.Encode(),
		command.ReplayOnly{Token: recoverytoken.First + 1, Command: encodeInsert("", "other")}.Encode(),
	} {
		entries = append(entries, raft.Entry{Index: base.LogIndex(index + 1), Term: 1, Kind: raft.EntryNormal, Data: data})
	}
	batch, results := store.NewBatch(), make([]command.Result, len(entries))
	require.NoError(t, batch.CreateShard(0, raft.ImageMeta{}))
	require.NoError(t, batch.Apply(0, entries, results))
	require.NoError(t, batch.Commit())
	version := base.ComputeVersion(1, 2)
	require.Equal(t, []command.Result{
		{Status: command.StatusRecoveryTokenChanged},
		{Status: command.StatusApplied, Version: version},
		{Status: command.StatusApplied, Version: version, Replayed: true},
		{Status: command.StatusRequestIDReused},
		{Status: command.StatusRecoveryTokenChanged},
	}, results)

	token, appliedIndex, err := store.ReadRecoveryToken(0)
	require.NoError(t, err)
	require.Equal(t, recoverytoken.First+2, token)
	require.EqualValues(t, len(entries), appliedIndex)
	record, err := store.findRecord(0)
	require.NoError(t, err)
	decoded, err := decodeShardRecord(0, record.appendTo(nil))
	require.NoError(t, err)
	require.Equal(t, token, decoded.clock.recoveryToken)
}
