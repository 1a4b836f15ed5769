package offline

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// truncateLogs hides the entries after lastIndexes from LoadGroup. It changes nothing on the disk.
func (s *Store) truncateLogs(lastIndexes map[base.ShardID]base.LogIndex) {
	for _, shard := range s.ListShards() {
		if lastIndex, isLimited := lastIndexes[shard]; isLimited {
			logged := s.logged[shard]
			logged.Entries = slices.DeleteFunc(logged.Entries, func(entry raft.Entry) bool { return entry.Index > lastIndex })
		}
	}
}
