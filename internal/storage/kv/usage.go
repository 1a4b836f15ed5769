package kv

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// GetUsage does no I/O, and is safe on any goroutine.
func (s *Store) GetUsage() engine.Usage { return s.engine.GetUsage() }

// StartReadGeneration is that method of engine.Engine.
func (s *Store) StartReadGeneration() bool { return s.engine.StartReadGeneration() }

// IsBufferFull reports that every Batch.Commit will soon have to wait for a flush. It never blocks.
func (s *Store) IsBufferFull() bool { return s.engine.IsBufferFull() }

// EstimateSize returns the approximate size of all shards on disk. It is safe on any goroutine.
func (s *Store) EstimateSize() int64 { return s.engine.EstimateSize([]byte{0}, []byte{0xff}) }

// EstimateShardSize returns the approximate size on disk of what an image of shard holds, without unflushed data.
// It is safe on any goroutine.
func (s *Store) EstimateShardSize(shard base.ShardID) int64 {
	return s.estimateKeyspaceSize(shard, s.getCommitted(shard).keyspace)
}

func (s *Store) estimateKeyspaceSize(shard base.ShardID, keyspace schema.KeyspaceID) (size int64) {
	for _, kind := range schema.KeyspaceKinds {
		prefix := schema.AppendKeyspacePrefix(nil, kind, shard, keyspace)
		size += s.engine.EstimateSize(prefix, schema.MakePrefixEnd(prefix))
	}
	return size
}
