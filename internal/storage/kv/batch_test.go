package kv

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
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

// copyCounter counts the bytes that lookups return.
type copyCounter struct {
	engine.Engine
	copiedSize int
}

func (c *copyCounter) GetRecord(key, buffer []byte) (engine.Record, error) {
	record, err := c.Engine.GetRecord(key, buffer)
	c.copiedSize += len(record)
	return record, err
}

func (c *copyCounter) ReadValue(key []byte, record engine.Record, buffer []byte) ([]byte, error) {
	value, err := c.Engine.ReadValue(key, record, buffer)
	c.copiedSize += len(value)
	return value, err
}

func TestRepeatedKeyDoesNotCopyLargeValueAgain(t *testing.T) {
	const repeatCount, valueSize = 500, 100 << 10
	puts, deletion := makeLargePuts(1, valueSize)
	key, version := deletion.Writes[0].Key, base.ComputeVersion(1, 1)
	for name, test := range map[string]struct {
		commands []command.Command
		expected command.Status
	}{
		"writes": {[]command.Command{{Writes: slices.Repeat(deletion.Writes, repeatCount)}}, command.StatusApplied},
		"conditions": {[]command.Command{{
			Conditions: slices.Repeat([]command.Condition{{Key: key, Version: version}}, repeatCount), Writes: deletion.Writes,
		}}, command.StatusApplied},
		"failed conditions": {
			slices.Repeat([]command.Command{{Conditions: []command.Condition{{Key: key}}, Writes: deletion.Writes}}, repeatCount), command.StatusConditionFailed,
		},
		"additions": {slices.Repeat([]command.Command{{Writes: []command.Write{{Key: key, Add: &command.Addition{}}}}}, repeatCount), command.StatusNotInteger},
		"condition after a write": {
			[]command.Command{deletion, {Conditions: []command.Condition{{Key: key}}, Writes: deletion.Writes}}, command.StatusApplied,
		},
	} {
		counter, entries := &copyCounter{Engine: newTestEngine()}, []raft.Entry{}
		batch, results := buildStore(t, counter, Options{}, 0, puts).NewBatch(), make([]command.Result, len(test.commands))
		for index := range test.commands {
			entries = append(entries, raft.Entry{Index: base.LogIndex(2 + index), Term: 1, Epoch: 1, Data: command.AppendCommand(nil, &test.commands[index])})
		}
		require.NoError(t, batch.Apply(0, entries, results), name)
		require.Equal(t, test.expected, results[len(results)-1].Status, name)
		assert.Less(t, counter.copiedSize, 3*valueSize, name)
	}
}
