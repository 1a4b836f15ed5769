package promotion

import (
	"cmp"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// This file decides which node an export of removed writes asks for which parts.

const (
	// fullPartSize is about the size of each part of a shard except the last, and the intended size of a partBatch.
	fullPartSize = 2 << 20
	// maxBatchPartCount bounds a partBatch of small parts.
	maxBatchPartCount = 128
)

// partSource is a group of replicas of one shard whose stored parts are equal, so each can provide any of them. Replicas of
// different logs have the same writes, but may divide them differently.
type partSource struct {
	// nodeIndexes refer to removedWritesCopier.nodes.
	nodeIndexes []int
	term        uint64
	partCount   uint32
	// versionLimit is noVersionLimit, unless a part has been unreadable. The transactions below it were whole.
	versionLimit base.Version
}

// storedShard is a shard that stores removed writes. Its sources are in the order of preference.
type storedShard struct {
	id      uint32
	sources []*partSource
	// isAbandoned is set if a salvage has ended the removal before the shard had stored its writes.
	isAbandoned bool
}

func (s *storedShard) getSource() *partSource { return s.sources[0] }

// recordFailure lowers the limit of the current source to endVersion, and prefers the source that may read most.
func (s *storedShard) recordFailure(endVersion base.Version) {
	s.getSource().versionLimit = endVersion
	slices.SortStableFunc(s.sources, func(a, b *partSource) int { return cmp.Compare(b.versionLimit, a.versionLimit) })
}

func (s *storedShard) addReplica(nodeIndex int, stored *failoverpb.StoredRemoval) {
	partCount := max(stored.PartCount, 1) // An abandoned removal has none, and reads as one.
	s.isAbandoned = s.isAbandoned || stored.PartCount == 0
	for _, source := range s.sources {
		if source.term == stored.Term && source.partCount == partCount {
			source.nodeIndexes = append(source.nodeIndexes, nodeIndex)
			return
		}
	}
	s.sources = append(s.sources, &partSource{[]int{nodeIndex}, stored.Term, partCount, noVersionLimit})
}

// listStoredShards takes the responses to a failoverpb.ReadRemovedWrites without cursors.
func listStoredShards(nodes []failover.NodeResponse) map[uint32]*storedShard {
	shardsByID := map[uint32]*storedShard{}
	for nodeIndex, node := range nodes {
		for index, stored := range node.RemovedWrites.GetStoredRemovals() {
			id := node.RemovedWrites.StoredShards[index]
			if shardsByID[id] == nil {
				shardsByID[id] = &storedShard{id: id}
			}
			shardsByID[id].addReplica(nodeIndex, stored)
		}
	}
	return shardsByID
}

// partID identifies a part at the current source of shard.
type partID struct {
	shard *storedShard
	index uint32
}

func (p partID) isLast() bool { return p.index+1 >= p.shard.getSource().partCount }

// partBatch is one request.
type partBatch struct {
	nodeIndex int
	parts     []partID
}

// partSchedule divides all parts into a sequence of batches, in which those of each shard are consecutive and in order.
// The nodes take turns, also within a shard.
type partSchedule struct {
	// shardsByNode has the shards that each node can provide. A started one is deleted when it is the first.
	shardsByNode [][]*storedShard
	isStarted    map[uint32]bool
	// batchCounts has the number of batches of each node so far, and readingCounts those that it has yet to return.
	batchCounts, readingCounts []int
	// next continues the shard with which the last batch ended. Its shard is nil if that is complete.
	next partID
	// lastPartSize is a moving average of the sizes of the last parts of shards.
	lastPartSize int
}

func newPartSchedule(shards []*storedShard, nodeCount int) *partSchedule {
	s := &partSchedule{
		shardsByNode: make([][]*storedShard, nodeCount), isStarted: map[uint32]bool{}, batchCounts: make([]int, nodeCount),
		readingCounts: make([]int, nodeCount), lastPartSize: fullPartSize / 4,
	}
	for _, shard := range shards {
		for _, nodeIndex := range shard.getSource().nodeIndexes {
			s.shardsByNode[nodeIndex] = append(s.shardsByNode[nodeIndex], shard)
		}
	}
	return s
}

// observeLastPart takes the size of a part that satisfies partID.isLast.
func (s *partSchedule) observeLastPart(size int) { s.lastPartSize += (size - s.lastPartSize) / 8 }

// takeBatch returns a batch without parts at the end.
func (s *partSchedule) takeBatch() (batch partBatch) {
	if batch.nodeIndex = s.chooseNode(); batch.nodeIndex < 0 {
		return batch
	}
	s.batchCounts[batch.nodeIndex]++
	s.readingCounts[batch.nodeIndex]++
	for size := 0; size < fullPartSize && len(batch.parts) < maxBatchPartCount; {
		if s.next.shard == nil {
			if s.next.shard = s.findUnstartedShard(batch.nodeIndex); s.next.shard == nil {
				break
			}
			s.isStarted[s.next.shard.id] = true
		}
		if batch.parts = append(batch.parts, s.next); s.next.isLast() {
			size, s.next = size+s.lastPartSize, partID{}
		} else {
			size, s.next.index = size+fullPartSize, s.next.index+1
		}
	}
	return batch
}

// finishRead takes a result of takeBatch whose node has answered.
func (s *partSchedule) finishRead(batch partBatch) { s.readingCounts[batch.nodeIndex]-- }

// chooseNode returns, of the nodes that can provide the next part, one with the fewest batches. A new shard prefers the
// fewest unanswered ones, so a slow node leaves its shards to their other replicas. It returns -1 at the end.
func (s *partSchedule) chooseNode() int {
	var candidates []int
	if s.next.shard != nil {
		candidates = s.next.shard.getSource().nodeIndexes
	} else {
		for nodeIndex := range s.shardsByNode {
			if s.findUnstartedShard(nodeIndex) != nil {
				candidates = append(candidates, nodeIndex)
			}
		}
	}
	if len(candidates) == 0 {
		return -1
	}
	return slices.MinFunc(candidates, func(a, b int) int {
		if s.next.shard == nil && s.readingCounts[a] != s.readingCounts[b] {
			return cmp.Compare(s.readingCounts[a], s.readingCounts[b])
		}
		return cmp.Compare(s.batchCounts[a], s.batchCounts[b])
	})
}

// findUnstartedShard returns nil if the node has none.
func (s *partSchedule) findUnstartedShard(nodeIndex int) *storedShard {
	for shards := &s.shardsByNode[nodeIndex]; len(*shards) > 0; *shards = (*shards)[1:] {
		if first := (*shards)[0]; !s.isStarted[first.id] {
			return first
		}
	}
	return nil
}
