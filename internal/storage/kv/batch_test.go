package kv

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

func TestSmallWritesOverLargeValuesKeepBatchBounded(t *testing.T) {
	const keyCount, valueSize = 50, 100 << 10
	var largePuts, smallPuts []raft.Entry
	for index := range base.LogIndex(keyCount) {
		largePuts = append(largePuts, makePut(1+index, 0, "", fmt.Sprint(index), make([]byte, valueSize)))
		smallPuts = append(smallPuts, makePut(1+keyCount+index, 0, "", fmt.Sprint(index), nil))
		smallPuts[index].Epoch = 1
	}
	batch, results := buildStore(t, newTestEngine(), Options{}, 0, largePuts).NewBatch(), make([]command.Result, keyCount)
	appliedCount, err := batch.ApplyInParts(0, smallPuts, results, 2*valueSize)
	require.NoError(t, err)
	require.Len(t, smallPuts, appliedCount)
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

// requireSnapshotKeys requires that the snapshot at epoch has exactly the first keyCount items of makeLargePuts.
func requireSnapshotKeys(t *testing.T, store *Store, epoch base.Epoch, keyCount int) {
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
	store := buildStore(t, newTestEngine(), Options{}, 0, puts)
	batch := store.NewBatch()
	require.NoError(t, batch.Apply(0, entries, nil))
	require.Less(t, batch.writes.GetSize(), 8<<20+2*valueSize)
	require.NoError(t, batch.Commit())
	removeGarbage(t, store.engine)
	requireSnapshotKeys(t, store, 1, keyCount)
	requireSnapshotKeys(t, store, 2, 0)
}

func TestConditionsKeepCacheBounded(t *testing.T) {
	const keyCount, valueSize = 1000, maxCachedSize / 2
	puts, deletion := makeLargePuts(keyCount, valueSize)
	for index, write := range deletion.Writes {
		version := base.ComputeVersion(1, puts[index].Index)
		deletion.Conditions = append(deletion.Conditions, command.Condition{Key: write.Key, Version: version})
	}
	store := buildStore(t, newTestEngine(), Options{}, 0, puts)
	batch := store.NewBatch()
	entry := raft.Entry{Index: keyCount + 1, Term: 1, Epoch: 1, Data: command.AppendCommand(nil, &deletion)}
	require.NoError(t, batch.Apply(0, []raft.Entry{entry}, nil))
	require.Less(t, batch.knownRecords.GetSize(), maxConditionCacheSize+maxCachedSize)
	require.NoError(t, batch.Commit())
	requireSnapshotKeys(t, store, 1, keyCount)
	requireSnapshotKeys(t, store, 2, 0)
}
