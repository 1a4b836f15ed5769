package partition

import (
	"math/bits"

	"github.com/puvela/twinkv/internal/core/base"
)

// shardSet has one bit for each shard, so a node iterates over its own shards without reading an entry for each of the cluster's.
type shardSet []uint64

func (s *shardSet) addShard(shard base.ShardID) {
	*base.GetGrownElement((*[]uint64)(s), int(shard/64)) |= 1 << (shard % 64)
}

// removeShard requires an earlier addShard of shard.
func (s shardSet) removeShard(shard base.ShardID) { s[shard/64] &^= 1 << (shard % 64) }

// iterateShards yields the shards in ascending order. It may or may not observe a change that yield makes.
func (s shardSet) iterateShards(yield func(base.ShardID) bool) {
	for index, word := range s {
		for ; word != 0; word &= word - 1 {
			if !yield(base.ShardID(index*64 + bits.TrailingZeros64(word))) {
				return
			}
		}
	}
}
