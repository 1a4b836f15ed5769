package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

func TestDeletedLogOnlyShardLeavesNoRecord(t *testing.T) {
	database := newTestEngine()
	store, err := Open(database, Options{})
	require.NoError(t, err)
	initialKeys := listKeys(t, database)
	data := command.AppendCommand(nil, &command.Command{
		RequestID: []byte("request"), Writes: []command.Write{{Key: []byte("key"), Value: []byte("value")}},
	})
	var entries []raft.Entry
	for index := range base.LogIndex(40) {
		entries = append(entries, raft.Entry{Index: index + 1, Term: 1, Kind: raft.EntryNormal, Data: data})
	}
	batch := store.NewBatch()
	require.NoError(t, batch.CreateShard(0, raft.ImageMeta{Config: &raft.Config{}, IsLogOnly: true}))
	require.NoError(t, batch.Apply(0, entries, nil))
	require.NoError(t, batch.Archive(0, raft.EntryID{}, entries, ArchiveSequential))
	require.NoError(t, batch.Commit())
	require.Greater(t, len(listKeys(t, database)), len(initialKeys))
	require.NoError(t, batch.DeleteShard(0))
	require.NoError(t, batch.Commit())
	require.Equal(t, initialKeys, listKeys(t, database))
}
