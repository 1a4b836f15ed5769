package mode

import (
	"github.com/puvela/twinkv/internal/core/base"
)

// markerSet tracks which shards have committed the marker of one sync-recover state.
type markerSet struct {
	id base.StateID
	// recovered is indexed by shard, and count of its elements are set.
	recovered []bool
	count     int
}

func (s *markerSet) add(id base.StateID, shards []base.ShardID) {
	if id > s.id {
		s.id, s.count = id, 0
		clear(s.recovered)
	}
	for _, shard := range shards {
		if id == s.id && int(shard) < len(s.recovered) && !s.recovered[shard] {
			s.recovered[shard] = true
			s.count++
		}
	}
}

func (s *markerSet) countMissing(id base.StateID) int {
	if id != s.id {
		return len(s.recovered)
	}
	return len(s.recovered) - s.count
}
