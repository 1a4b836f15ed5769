package daemon

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/dev/knownissue"
)

func TestHeapHeadroomFollowsLiveSize(t *testing.T) {
	t.Setenv("GOGC", "")
	startCollectorTuning(0, func() bool { return false })
	for _, size := range []int{8 << 20, 1 << 30, 64 << 20} {
		live := make([]byte, size)
		require.Eventually(t, func() bool {
			runtime.GC()
			samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}}
			metrics.Read(samples)
			liveSize, goalSize := float64(samples[0].Value.Uint64()), float64(samples[1].Value.Uint64())
			ratio := (goalSize - liveSize) / float64(computeHeapHeadroom(int64(liveSize), 0))
			return ratio > 0.8 && ratio < 1.3
		}, time.Minute, time.Millisecond, "size=%d", size)
		runtime.KeepAlive(live)
	}
}

func TestUnusedCacheBecomesHeapHeadroom(t *testing.T) {
	const cacheSize = 1 << 30
	for liveMebibytes, expectedMebibytes := range map[int64]int64{16: 132, 400: 800, 800: 800, 1024: 576, 1280: 448, 2048: 640} {
		require.Equal(t, expectedMebibytes<<20, computeHeapHeadroom(liveMebibytes<<20, cacheSize), "liveMebibytes=%d", liveMebibytes)
	}
}

func TestFullCacheAndBuffersLeaveRoomOutsideHeap(t *testing.T) {
	const bufferSize, otherSize, nonHeapSize = 256 << 20, 64 << 20, 64 << 20
	for _, cacheSize := range []int64{16 << 20, 64 << 20, 1 << 30, 8 << 30} {
		liveSize := cacheSize + bufferSize + otherSize
		require.LessOrEqual(t, liveSize+computeBudgetedHeadroom(liveSize, cacheSize)+nonHeapSize, cacheSize*5/4+512<<20, "cacheSize=%d", cacheSize)
	}
}

// liveSize is from the heap profile of a node whose feeds read a large window. Half of it is outside the buffer memory.
func TestKnownIssueFeedsAfterLargeWritesExceedNodeMemory(t *testing.T) {
	const cacheSize, liveSize, nonHeapSize = 32 << 20, 364 << 20, 128 << 20
	knownissue.ExpectFailure(t, func(t assert.TestingT) {
		assert.LessOrEqual(t, liveSize+computeBudgetedHeadroom(liveSize, cacheSize)+nonHeapSize, int64(cacheSize*5/4+512<<20))
	})
}

// liveSize is the highest measured one of a node with 100,000 replicas, plus the usual limit of the feeds' shares.
func TestKnownIssueFeedsBesideManyReplicasExceedNodeMemory(t *testing.T) {
	const cacheSize, liveSize, nonHeapSize, replicaBudget = 64 << 20, (525 + 192) << 20, 128 << 20, 90_000 * 4 << 10
	knownissue.ExpectFailure(t, func(t assert.TestingT) {
		assert.LessOrEqual(t, liveSize+computeBudgetedHeadroom(liveSize, cacheSize)+nonHeapSize, int64(cacheSize*5/4+512<<20+replicaBudget))
	})
}

func TestEarlyCollectionRequiresUncollectedAllocations(t *testing.T) {
	start := readHeapCounters()
	runtime.KeepAlive(make([]byte, minEarlyAllocationSize))
	runtime.GC()
	end := readHeapCounters()
	require.False(t, isEarlyCollectionDue(start, end), "the interval had a collection")
	require.False(t, isEarlyCollectionDue(end, end), "the process is idle")
	end.collectionCount = start.collectionCount
	require.True(t, isEarlyCollectionDue(start, end))
}
