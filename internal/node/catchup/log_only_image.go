package catchup

import (
	"time"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

const (
	// maxJoinBacklogSize is divided among the shards of one node, for the entries before the applied index that a new log-only
	// member pulls. No shard is protected before its pull ends, and this size takes half a second at DefaultInSiteBytesPerSecond.
	maxJoinBacklogSize = 64 << 20
	// Shards that exceed their part share joinReserveSize, which is renewed after joinReserveInterval without a use. It covers the
	// seconds before the join on a busy node. The alternative is a copy of all data, whose member then applies every write.
	joinReserveSize     = 256 << 20
	joinReserveInterval = time.Minute
)

// joinReserve counts what a source has granted of joinReserveSize.
type joinReserve struct {
	usedSize int64
	usedAt   env.Instant
}

func (r *joinReserve) getFreeSize(now env.Instant) int64 {
	if now.Sub(r.usedAt) >= joinReserveInterval {
		r.usedSize = 0
	}
	return joinReserveSize - r.usedSize
}

func (r *joinReserve) takeSize(now env.Instant, size int64) {
	if size > 0 {
		r.usedSize, r.usedAt = r.usedSize+size, now
	}
}

// planLogOnlyImage answers with an image without data. That of a new member precedes the entries that another member
// lacks, if they fit in the shard's part of maxJoinBacklogSize and the reserve. A forced recovery can then connect the two logs.
func (s *server) planLogOnlyImage(owner *peer, planned *part, answer *result, view *ReplicaView) {
	chunk := &imageChunk{meta: view.Applied, isLast: true}
	chunk.meta.IsLogOnly = true
	answer.kind, answer.chunk = resultImage, chunk
	from := view.LogOnlyStartIndex + 1
	if planned.from > 1 || from > view.Applied.Index {
		return
	}
	now, ownSize := s.environment.GetInstant(), int64(s.computeMaxJoinBacklogSize())
	maxSize := min(ownSize+s.joinReserve.getFreeSize(now), maxJoinBacklogSize)
	previous, entries := s.host.GetMemoryEntries(planned.shard, max(from, view.FirstIndex), int(maxSize))
	size := int64(computeEntriesSize(entries))
	freeSize := maxSize - size
	if state, _ := s.store.GetShardState(planned.shard); from < view.FirstIndex {
		size += state.ArchiveSize
	}
	if size > maxSize || len(entries) < int(view.Commit-previous.Index) {
		return
	}
	s.joinReserve.takeSize(now, size-ownSize)
	// The epoch at start is unknown. The entries after it, which include the addition of the member, raise it again.
	setStart := func(start raft.EntryID) { chunk.meta.EntryID, chunk.meta.Epoch = start, 0 }
	if from >= view.FirstIndex {
		setStart(previous)
		return
	}
	s.submitOrdered(owner, planned.shard, func() error {
		if state, _ := s.store.GetShardState(planned.shard); state.ArchiveSize > freeSize || state.ArchiveLast < previous.Index {
			return nil
		}
		// The store reports a failed read to the node, and the member starts at the applied index.
		if start, archived, err := s.store.ReadArchive(planned.shard, from, 1); err == nil && len(archived) > 0 {
			setStart(start)
		}
		return nil
	})
}

// computeMaxJoinBacklogSize divides maxJoinBacklogSize by the number of shards for each storage node of this site.
func (s *server) computeMaxJoinBacklogSize() int {
	current, nodeCount := s.host.GetTopology(), 0
	if current == nil || len(current.Layouts) == 0 {
		return 0
	}
	for i := range current.Nodes {
		if node := &current.Nodes[i]; node.Role == topology.RoleStorage && node.Site == s.self.Site && node.State == topology.NodeActive {
			nodeCount++
		}
	}
	return min(maxJoinBacklogSize*nodeCount/len(current.Layouts), maxJoinBacklogSize)
}
