package kv

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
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
					session := store.OpenReadSession()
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
