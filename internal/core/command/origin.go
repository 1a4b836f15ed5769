package command

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

// Origin is a shard of a backup from which a restore has imported a RequestRecord.
//
// A record has no keys, so a restore to another shard count copies it to several shards. Only the copy in the shard of its
// keys is subject to the salvages and reverts of those keys. A further restore can put all copies into one shard, where
// their origins distinguish them.
type Origin struct {
	Shard      base.ShardID
	ShardCount int
}

// isFromShardOfKey reports whether key belongs to each of r.Origins.
func (r *RequestRecord) isFromShardOfKey(key []byte) bool {
	return !slices.ContainsFunc(r.Origins, func(origin Origin) bool { return topology.ComputeShard(key, origin.ShardCount) != origin.Shard })
}
