package kv

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/enginetest"
)

func TestSizesOfSmallShardsSumToTheStoredDataAfterARestart(t *testing.T) {
	const shardCount, keysPerShard, valueSize = 200, 20, 2000
	files := enginetest.NewOpenDisk(ListEngineKinds())
	store, err := Open(files.GetEngine(), Options{})
	require.NoError(t, err)
	batch, random, value := store.NewBatch(), rand.NewChaCha8([32]byte{}), make([]byte, valueSize)
	for shard := range base.ShardID(shardCount) {
		require.NoError(t, batch.CreateShard(shard, raft.ImageMeta{}))
		for index := range base.LogIndex(keysPerShard) {
			_, _ = random.Read(value)
			require.NoError(t, batch.Apply(shard, []raft.Entry{makePut(index+1, 0, "", fmt.Sprintf("%x", value[:16]), value)}, nil))
		}
	}
	require.NoError(t, batch.Commit())
	require.NoError(t, store.Flush())

	database, err := files.OpenEngine()
	require.NoError(t, err)
	defer database.Close()
	store, err = Open(database, Options{})
	require.NoError(t, err)
	var totalSize int64
	for shard := range base.ShardID(shardCount) {
		totalSize += store.EstimateShardSize(shard)
	}
	require.InEpsilon(t, shardCount*keysPerShard*valueSize, totalSize, 0.15)
	require.InEpsilon(t, shardCount*keysPerShard*valueSize, store.GetUsage().FileSize, 0.15)
}
