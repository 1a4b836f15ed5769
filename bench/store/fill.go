package main

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"math/rand/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/kv"
)

const (
	oldVersion = 1
	// fillBatchKeyCount is the number of old keys in one batch.
	fillBatchKeyCount = 4096
)

func appendKey(buffer []byte, id uint64) []byte {
	var digits [8]byte
	binary.BigEndian.PutUint64(digits[:], id)
	return hex.AppendEncode(append(buffer, "payment/"...), digits[:])
}

// computeOldID returns pseudorandom IDs. They are even.
func computeOldID(shard base.ShardID, index uint64) uint64 {
	var random rand.PCG
	random.Seed(uint64(shard), index)
	return random.Uint64() &^ 1
}

// fillStore inserts the old keys in random order, in the layout of package kv. The reads of the measurement fail if that
// layout changes.
func fillStore(database engine.Engine, store *kv.Store) (err error) {
	writes, header := database.NewWriteBatch(), binary.LittleEndian.AppendUint64(nil, oldVersion)
	var key []byte
	for ordinal := uint64(0); ordinal < *keyCount && err == nil; ordinal++ {
		shard := base.ShardID(ordinal % shardCount)
		key = append(binary.BigEndian.AppendUint32(append(key[:0], 'd'), uint32(shard)), 0)
		key = appendKey(key, computeOldID(shard, ordinal/shardCount))
		if writes.Set(key, header, nil); ordinal%fillBatchKeyCount == 0 {
			err = writes.Commit()
		}
	}
	batch := store.NewBatch()
	for shard := range base.ShardID(shardCount) {
		err = errors.Join(err, batch.CreateShard(shard, raft.ImageMeta{Config: &raft.Config{}}))
	}
	return errors.Join(err, writes.Commit(), batch.Commit(), store.Flush())
}
