package partition

import (
	"unsafe"

	"github.com/puvela/twinkv/internal/core/base"
)

const (
	// prefetchCount is the number of inputs whose replicas are loaded together.
	prefetchCount = 32
	// maxDirtyCount is the number of replicas that still fit in the processor's cache when they are flushed.
	maxDirtyCount = 64
	cacheLineSize = 64
	// maxPrefetchSize is the part of an input's data that is loaded ahead. The processor finds the rest by itself.
	maxPrefetchSize = 8 * cacheLineSize
)

// prefetchShards loads the replicas of count shards, at most prefetchCount. The caller must store the result.
//
// With thousands of shards, most of an input's time is a chain of cache misses on its replica. Loops that
// only load the replicas let the processor wait for many misses at once (journal/design/write-path.md).
func (p *Partition) prefetchShards(count int, getShard func(index int) base.ShardID) uint64 {
	var shards [prefetchCount]base.ShardID
	for i := range count {
		shards[i] = getShard(i)
	}
	replicas := make([]*replica, 0, prefetchCount)
	for _, shard := range shards[:count] {
		if r := p.findReplicaIncludingRemoved(shard); r != nil {
			replicas = append(replicas, r)
		}
	}
	return prefetchReplicas(replicas)
}

func prefetchData(data []byte) (sum uint64) {
	for offset := 0; offset < min(len(data), maxPrefetchSize); offset += cacheLineSize {
		sum += uint64(data[offset])
	}
	return sum
}

// prefetchObject loads every cache line of object, whatever its layout and alignment.
func prefetchObject[T any](object *T) uint64 {
	data := unsafe.Slice((*byte)(unsafe.Pointer(object)), unsafe.Sizeof(*object))
	sum := data[len(data)-1]
	for offset := 0; offset < len(data); offset += cacheLineSize {
		sum += data[offset]
	}
	return uint64(sum)
}

// prefetchReplicas has one loop for each level of pointers.
func prefetchReplicas(replicas []*replica) (sum uint64) {
	for _, r := range replicas {
		sum += prefetchObject(r)
	}
	for _, r := range replicas {
		sum += r.group.PrefetchReferences()
		if l := r.leadership; l != nil {
			sum += prefetchObject(l)
		}
	}
	for _, r := range replicas {
		sum += r.group.PrefetchMembers()
		if l := r.leadership; l != nil && len(l.writes) > 0 {
			sum += uint64(l.writes[0].Deadline) + uint64(l.writes[0].result.Version)
		}
	}
	return sum
}
