package kv

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

func TestUndoCopiesNoValue(t *testing.T) {
	key, value := []byte("key"), bytes.Repeat([]byte("v"), 100_000)
	encodeWrite := func(write command.Write) []byte {
		return command.AppendCommand(nil, &command.Command{Writes: []command.Write{write}})
	}
	store := buildStore(t, newTestEngine(), Options{}, 0, []raft.Entry{
		{Index: 1, Term: 1, Epoch: 1, Data: encodeWrite(command.Write{Key: key, Value: value})},
		{Index: 2, Term: 1, Epoch: 2, Data: encodeWrite(command.Write{Key: key, Delete: true})},
	})
	require.NoError(t, store.Flush())
	batch := store.NewBatch()
	require.NoError(t, batch.Apply(0, []raft.Entry{{Index: 3, Term: 1, Epoch: 2, Data: command.AppendUndo(nil, command.Undo{Target: 2})}}, nil))
	require.NoError(t, batch.Commit())

	record, err := store.engine.GetRecord(store.getHandle(0).appendDataKey(nil, key), nil)
	require.NoError(t, err)
	require.Less(t, len(record), 100)
	page, err := store.Query(0, &command.Query{Kind: command.QueryGet, Key: key})
	require.NoError(t, err)
	require.Equal(t, value, page.Items[0].Value)
}
