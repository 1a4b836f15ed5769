package kv

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
)

// BenchmarkScanOfManyShards looks for an absent prefix in half of the shards of a store, as their leader would.
func BenchmarkScanOfManyShards(b *testing.B) {
	const shardCount, keysPerShard = 10_000, 45
	database := openFileEngine(b, b.TempDir(), 0)
	store := buildStore(b, database, Options{}, shardCount, nil)
	batch, random, value := store.NewBatch(), rand.NewChaCha8([32]byte{}), make([]byte, 256)
	for index := range base.LogIndex(keysPerShard) {
		for shard := range base.ShardID(shardCount) {
			if index == 0 {
				require.NoError(b, batch.CreateShard(shard, raft.ImageMeta{}))
			}
			_, _ = random.Read(value)
			put := makePut(index+1, 0, fmt.Sprintf("%x", value[:8]), fmt.Sprintf("record/%x", value[:16]), value)
			require.NoError(b, batch.Apply(shard, []raft.Entry{put}, nil))
		}
		require.NoError(b, batch.Commit())
		if index%7 == 0 {
			require.NoError(b, store.Flush())
		}
	}
	query := &command.Query{Kind: command.QueryScan, Key: []byte("scanned/")}
	for _, sessionShardCount := range []base.ShardID{1, 100} {
		b.Run(fmt.Sprint(sessionShardCount, " shards per session"), func(b *testing.B) {
			for b.Loop() {
				for first := base.ShardID(0); first < shardCount/2; first += sessionShardCount {
					session := store.OpenReadSession(nil)
					for offset := range sessionShardCount {
						if _, err := store.QueryThrough(session, 2*(first+offset), query); err != nil {
							b.Fatal(err)
						}
					}
					_ = session.Close()
				}
			}
		})
	}
}

// applyWrites applies one command with the keys from firstKey on. Its index is also its epoch. A nil value deletes them.
func applyWrites(b testing.TB, store *Store, index, firstKey, keyCount int, value []byte) {
	var transaction command.Command
	for offset := range keyCount {
		transaction.Writes = append(transaction.Writes, command.Write{Key: fmt.Appendf(nil, "{tag}/%09d", firstKey+offset), Value: value, Delete: value == nil})
	}
	batch := store.NewBatch()
	require.NoError(b, batch.Apply(0, []raft.Entry{{
		Index: base.LogIndex(index), Term: 1, Kind: raft.EntryNormal, Epoch: base.Epoch(index), Data: command.AppendCommand(nil, &transaction),
	}}, nil))
	require.NoError(b, errors.Join(batch.Commit(), engine.RunDueWork(store.engine)))
}

// BenchmarkScanAfterOverwrites reads keys that were overwritten in each epoch of an hour.
func BenchmarkScanAfterOverwrites(b *testing.B) {
	const keyCount, epochCount = 500, 3600
	store := buildStore(b, openFileEngine(b, b.TempDir(), 64<<20), Options{}, 0, nil)
	for index := 1; index <= epochCount; index++ {
		applyWrites(b, store, index, 0, keyCount, make([]byte, 300))
	}
	view, err := store.OpenView(0)
	require.NoError(b, err)
	defer view.Close()
	for _, epoch := range []base.Epoch{epochCount + 1, epochCount, epochCount / 2, 2} {
		b.Run(fmt.Sprint("epoch=", epoch), func(b *testing.B) {
			for b.Loop() {
				page, err := view.QueryAt(epoch, &command.Query{Kind: command.QueryScan})
				require.Len(b, page.Items, keyCount, err)
			}
		})
	}
}

// BenchmarkScanOfQueueHead times the scans for the first key while a queue is drained.
func BenchmarkScanOfQueueHead(b *testing.B) {
	const batchKeyCount, batchCount = 10_000, 60
	for b.Loop() {
		store := buildStore(b, openFileEngine(b, b.TempDir(), 0), Options{}, 0, nil)
		for index := range batchCount + 1 {
			applyWrites(b, store, 1+index, index*batchKeyCount, batchKeyCount, make([]byte, 100))
		}
		var durations []time.Duration
		for index := range batchCount {
			applyWrites(b, store, batchCount+2+index, index*batchKeyCount, batchKeyCount, nil)
			start := time.Now()
			page, err := store.Query(0, &command.Query{Kind: command.QueryScan, Limit: 1})
			durations = append(durations, time.Since(start))
			require.Len(b, page.Items, 1, err)
		}
		slices.Sort(durations)
		b.ReportMetric(float64(durations[batchCount/2].Microseconds()), "median-us")
		b.ReportMetric(float64(durations[batchCount-1].Microseconds()), "max-us")
	}
}
