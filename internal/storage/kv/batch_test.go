package kv

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
)

func TestSmallWritesOverLargeValuesKeepBatchBounded(t *testing.T) {
	const keyCount, valueSize = 50, 100 << 10
	var largePuts, smallPuts []raft.Entry
	for index := range base.LogIndex(keyCount) {
		largePuts = append(largePuts, makePut(1+index, 0, "", fmt.Sprint(index), make([]byte, valueSize)))
		smallPuts = append(smallPuts, makePut(1+keyCount+index, 0, "", fmt.Sprint(index), nil))
		smallPuts[index].Epoch = 1
	}
	batch, results := buildStore(t, engine.NewMemoryEngine(), Options{}, 0, largePuts).NewBatch(), make([]command.Result, keyCount)
	require.NoError(t, batch.ApplyInParts(0, smallPuts, results, 2*valueSize))
	require.Less(t, batch.writes.GetSize(), 3*valueSize)
	for index, result := range results {
		require.Equal(t, base.ComputeVersion(1, smallPuts[index].Index), result.Version)
	}
}

// makeLargePuts returns keyCount entries from index 1 on, and a command that deletes their keys.
func makeLargePuts(keyCount base.LogIndex, valueSize int) (puts []raft.Entry, deletion command.Command) {
	for index := range keyCount {
		key := fmt.Sprintf("%05d", index)
		puts = append(puts, makePut(1+index, 0, "", key, bytes.Repeat([]byte{byte(index)}, valueSize)))
		deletion.Writes = append(deletion.Writes, command.Write{Key: []byte(key), Delete: true})
	}
	return puts, deletion
}

// requireImageKeys requires that the snapshot at epoch has exactly the first keyCount items of makeLargePuts.
func requireImageKeys(t *testing.T, store *Store, epoch base.Epoch, keyCount int) {
	t.Helper()
	view, err := store.OpenView(0)
	require.NoError(t, err)
	defer view.Close()
	query, itemCount := &command.Query{Kind: command.QueryScan}, 0
	for hasMore := true; hasMore; {
		page, err := view.QueryAt(epoch, query)
		require.NoError(t, err)
		for _, item := range page.Items {
			require.Equal(t, fmt.Sprintf("%05d", itemCount), string(item.Key))
			require.Equal(t, byte(itemCount), item.Value[0])
			query.After = item.Key
			itemCount++
		}
		hasMore = page.HasMore
	}
	require.Equal(t, keyCount, itemCount)
}

func TestOneCommandOverLargeValuesKeepsBatchBounded(t *testing.T) {
	const keyCount, valueSize = 200, 100 << 10
	puts, deletion := makeLargePuts(keyCount, valueSize)
	entries := []raft.Entry{{Index: keyCount + 1, Term: 1, Epoch: 1, Data: command.AppendCommand(nil, &deletion)}}
	// interruptDeletion returns the store after a crash that precedes the commit of entries.
	interruptDeletion := func(t *testing.T) *Store {
		database := engine.NewMemoryEngine()
		batch := buildStore(t, database, Options{}, 0, puts).NewBatch()
		require.NoError(t, batch.Apply(0, entries, nil))
		require.Less(t, batch.writes.GetSize(), maxBatchedUndoSize+2*valueSize)
		store, err := Open(database, Options{})
		require.NoError(t, err)
		requireImageKeys(t, store, base.MaxEpoch, keyCount)
		return store
	}
	t.Run("history is complete", func(t *testing.T) {
		store := interruptDeletion(t)
		batch := store.NewBatch()
		// After another command of the epoch, a scan merges the current values with their copies.
		other := command.Command{Writes: []command.Write{{Key: []byte("absent"), Delete: true}}}
		log := []raft.Entry{entries[0], entries[0]}
		log[0].Data, log[1].Index = command.AppendCommand(nil, &other), keyCount+2
		for index := range log {
			require.NoError(t, batch.Apply(0, log[index:index+1], nil))
			require.NoError(t, batch.Commit())
			requireImageKeys(t, store, 1, keyCount)
		}
		requireImageKeys(t, store, 2, 0)
	})
	t.Run("expired history leaves no record", func(t *testing.T) {
		store := interruptDeletion(t)
		expiry, err := store.FindExpiredHistory(0, 2, keyCount)
		require.NoError(t, err)
		batch := store.NewBatch()
		batch.ExpireHistory(&expiry)
		require.NoError(t, batch.Apply(0, entries, nil))
		require.NoError(t, batch.Commit())
		for _, key := range listKeys(t, store.engine) {
			require.NotEqual(t, kindUndo, keyKind(key[0]))
		}
	})
}

func TestConditionsKeepCacheBounded(t *testing.T) {
	const keyCount, valueSize = 1000, maxCachedSize / 2
	puts, deletion := makeLargePuts(keyCount, valueSize)
	for index, write := range deletion.Writes {
		version := base.ComputeVersion(1, puts[index].Index)
		deletion.Conditions = append(deletion.Conditions, command.Condition{Key: write.Key, Version: version})
	}
	store := buildStore(t, engine.NewMemoryEngine(), Options{}, 0, puts)
	batch := store.NewBatch()
	entry := raft.Entry{Index: keyCount + 1, Term: 1, Epoch: 1, Data: command.AppendCommand(nil, &deletion)}
	require.NoError(t, batch.Apply(0, []raft.Entry{entry}, nil))
	require.Less(t, batch.conditionValues.GetSize(), maxConditionCacheSize+maxCachedSize)
	require.NoError(t, batch.Commit())
	requireImageKeys(t, store, 1, keyCount)
	requireImageKeys(t, store, 2, 0)
}
