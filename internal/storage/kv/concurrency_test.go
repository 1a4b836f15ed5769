package kv

import (
	"errors"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

func TestShardsRunConcurrently(t *testing.T) {
	database := openFileEngine(t, t.TempDir(), 1<<20)
	store, err := Open(database, Options{})
	require.NoError(t, err)
	const shardCount, entryCount = 4, 500
	var group sync.WaitGroup
	for shard := range base.ShardID(shardCount) {
		group.Go(func() {
			batch, previous := store.NewBatch(), raft.EntryID{}
			assert.NoError(t, batch.CreateShard(shard, raft.ImageMeta{}))
			for index := base.LogIndex(1); index <= entryCount; index++ {
				entries := []raft.Entry{makePut(index, uint32(index), "", strconv.Itoa(int(index)), make([]byte, 700))}
				assert.NoError(t, errors.Join(batch.Apply(shard, entries, nil), batch.Archive(shard, previous, entries, ArchiveSequential),
					batch.TrimArchive(shard, index/2), batch.Commit()))
				previous = entries[0].GetID()
				other, _ := store.GetShardState((shard + 1) % shardCount)
				otherPrevious, archived, err := store.ReadArchive(other.Shard, other.ArchiveFirst, 4000)
				if assert.NoError(t, err) && len(archived) > 0 {
					assert.Equal(t, other.ArchiveFirst, otherPrevious.Index+1)
					assert.Equal(t, other.ArchiveFirst, archived[0].Index)
				}
			}
			assert.NoError(t, store.Flush())
		})
	}
	group.Wait()
	for shard := range base.ShardID(shardCount) {
		image, err := store.OpenImage(shard)
		require.NoError(t, err)
		require.EqualValues(t, entryCount, computeChecksum(t, image).KeyCount)
	}
}
