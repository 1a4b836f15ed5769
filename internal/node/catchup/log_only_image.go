package catchup

import (
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// maxJoinBacklogSize bounds the entries before the applied indexes that all new log-only members of one node pull. No
// shard is protected before its pull ends, and this size takes half a second at DefaultInSiteBytesPerSecond.
const maxJoinBacklogSize = 64 << 20

// planLogOnlyImage answers with an image without data. That of a new member precedes the entries that another member
// lacks, if they fit in the shard's part of maxJoinBacklogSize. A forced recovery can then connect the two logs.
func (s *server) planLogOnlyImage(owner *peer, planned *part, answer *result, view *ReplicaView) {
	chunk := &imageChunk{meta: view.Applied, isLast: true}
	chunk.meta.IsLogOnly = true
	answer.kind, answer.chunk = resultImage, chunk
	from := view.LogOnlyStartIndex + 1
	if planned.from > 1 || from > view.Applied.Index {
		return
	}
	maxSize := s.computeMaxJoinBacklogSize()
	previous, entries := s.host.GetMemoryEntries(planned.shard, max(from, view.FirstIndex), maxSize)
	freeSize := int64(maxSize - computeEntriesSize(entries))
	if freeSize < 0 || len(entries) < int(view.Commit-previous.Index) {
		return
	}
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
