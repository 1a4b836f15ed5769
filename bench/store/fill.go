package main

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"iter"
	"math"
	"math/rand/v2"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
)

const (
	// levelRatio is the ratio of the key counts of two adjacent levels in Pebble.
	levelRatio = 10
	// tableKeyCount is the number of keys in a table of the last level when values have 700 bytes.
	tableKeyCount = 190_000
	oldVersion    = 1
)

// listLevelSizes returns the number of old keys of one shard in each level, from the last level up.
func listLevelSizes() (sizes []uint64) {
	for remaining := *keyCount / shardCount; remaining > 0; remaining /= levelRatio {
		if remaining*shardCount < tableKeyCount {
			return append(sizes, remaining)
		}
		sizes = append(sizes, remaining-remaining/levelRatio)
	}
	return sizes
}

func appendKey(buffer []byte, id uint64) []byte {
	var digits [8]byte
	binary.BigEndian.PutUint64(digits[:], id)
	return hex.AppendEncode(append(buffer, "payment/"...), digits[:])
}

// computeOldID returns pseudorandom IDs that ascend with index, which is below levelSize. They are even.
func computeOldID(shard base.ShardID, levelSize, index uint64) uint64 {
	var random rand.PCG
	random.Seed(uint64(shard), index)
	stride := math.MaxUint64 / levelSize
	return (index*stride + random.Uint64()%stride) &^ 1
}

// iterateOldItems yields the records from first up to but excluding end of one level, in the layout of package kv.
// The reads of the measurement fail if that layout changes.
func iterateOldItems(levelSize, first, end uint64) iter.Seq[engine.Item] {
	return func(yield func(engine.Item) bool) {
		item := engine.Item{Value: binary.LittleEndian.AppendUint64(nil, oldVersion)}
		for ordinal := first; ordinal < end; ordinal++ {
			shard := base.ShardID(ordinal / levelSize)
			item.Key = append(binary.BigEndian.AppendUint32(append(item.Key[:0], 'd'), uint32(shard)), 0)
			item.Key = appendKey(item.Key, computeOldID(shard, levelSize, ordinal%levelSize))
			if !yield(item) {
				return
			}
		}
	}
}

// fillStore builds the levels that random insertions would leave: each spans all shards and all IDs.
func fillStore() error {
	database, store, err := openStore()
	if err != nil {
		return err
	}
	for _, levelSize := range listLevelSizes() {
		var writers errgroup.Group
		writers.SetLimit(runtime.GOMAXPROCS(0))
		for first, end := uint64(0), levelSize*shardCount; first < end; first += tableKeyCount {
			items := iterateOldItems(levelSize, first, min(first+tableKeyCount, end))
			writers.Go(func() error { return database.(engine.Ingester).IngestItems(items) })
		}
		err = errors.Join(err, writers.Wait())
	}
	batch := store.NewBatch()
	for shard := range base.ShardID(shardCount) {
		err = errors.Join(err, batch.CreateShard(shard, raft.ImageMeta{Config: &raft.Config{}}))
	}
	return errors.Join(err, batch.Commit(), store.Flush(), database.Close())
}
