package kv

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/engine"
)

// GetUsage returns zero for an engine without files. It never blocks, and is safe on any goroutine.
func (s *Store) GetUsage() engine.Usage {
	if measured, isMeasured := s.engine.(engine.Measured); isMeasured {
		return measured.GetUsage()
	}
	return engine.Usage{}
}

// EstimateShardSize returns the approximate size on disk of what an image of shard holds, without unflushed data.
// It reads index blocks, and is safe on any goroutine.
func (s *Store) EstimateShardSize(shard base.ShardID) int64 {
	keyspace := s.getCommitted(shard).keyspace
	size := s.estimateKeyspaceSize(shard, keyspace)
	// The estimate of a range counts both of its boundary blocks in every table, and that of an empty range counts one.
	// The difference assigns each block to one shard.
	for _, kind := range keyspaceKinds {
		prefix := appendKeyspacePrefix(nil, kind, shard, keyspace)
		boundarySize, _ := s.engine.EstimateSize(prefix, prefix) // After a failure, every read of the engine fails.
		size -= boundarySize
	}
	return max(size, 0)
}

func (s *Store) estimateKeyspaceSize(shard base.ShardID, keyspace keyspaceID) (totalSize int64) {
	for _, kind := range keyspaceKinds {
		prefix := appendKeyspacePrefix(nil, kind, shard, keyspace)
		size, _ := s.engine.EstimateSize(prefix, makePrefixEnd(prefix)) // After a failure, every read of the engine fails.
		totalSize += size
	}
	return totalSize
}
