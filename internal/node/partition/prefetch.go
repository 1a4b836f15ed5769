package partition

import "github.com/puvela/twinkv/internal/core/base"

const (
	// prefetchCount is the number of inputs whose replicas are loaded together.
	prefetchCount = 32
	// maxDirtyCount is the number of replicas that still fit in the processor's cache when they are flushed.
	maxDirtyCount = 256
)

// prefetchShards loads the replicas of count shards, at most prefetchCount. The caller must store the result.
//
// With thousands of shards, most of an input's time is a chain of cache misses on its replica. Loops that
// only load the replicas let the processor wait for many misses at once (journal/write-path.md).
func (p *Partition) prefetchShards(count int, getShard func(index int) base.ShardID) uint64 {
	replicas := make([]*replica, 0, prefetchCount)
	for i := range count {
		if r := p.findReplicaIncludingRemoved(getShard(i)); r != nil {
			replicas = append(replicas, r)
		}
	}
	return prefetchReplicas(replicas)
}

// prefetchReplicas has one loop for each level of pointers. Each loads one field of every cache line that an input uses.
func prefetchReplicas(replicas []*replica) (sum uint64) {
	for _, r := range replicas {
		sum += uint64(r.timerAt) + r.group.PrefetchState()
	}
	for _, r := range replicas {
		sum += r.group.PrefetchReferences()
		if l := r.leadership; l != nil {
			sum += uint64(l.term) + uint64(len(l.unconfirmedReads)+len(l.singleSiteReads)) + uint64(l.retriedAt) + uint64(l.status)
		}
	}
	for _, r := range replicas {
		if l := r.leadership; l != nil && len(l.writes) > 0 {
			sum += uint64(l.writes[0].deadline) + uint64(l.writes[0].result.Version)
		}
	}
	return sum
}
