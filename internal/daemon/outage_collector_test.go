package daemon

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/env"
)

type oneProcessorMeter struct{}

func (oneProcessorMeter) ReadResourceUsage() (env.ResourceUsage, error) {
	return env.ResourceUsage{ProcessorLimit: 1}, nil
}

func TestCheckpointCollectsOnlyIfNextIntervalExceedsHeadroom(t *testing.T) {
	const releasedSize = 200 << 20
	collector := newOutageCollector(0, oneProcessorMeter{})
	processorCount := runtime.GOMAXPROCS(0)
	defer collector.finishInterval(0, 0)
	countCollections := func(releasedSize, allocatedSize int64) int64 {
		runtime.GC()
		start := readHeapCounters()
		collector.finishInterval(releasedSize, allocatedSize)
		return readHeapCounters().collectionCount - start.collectionCount
	}
	require.Zero(t, countCollections(releasedSize, releasedSize), "the released entries become headroom")
	require.EqualValues(t, 1, countCollections(releasedSize, 4*releasedSize))
	require.Zero(t, countCollections(minReleasedSize-1, 4*releasedSize), "the checkpoint has archived little")
	require.Zero(t, outageHeadroom.Load())
	require.Equal(t, processorCount, runtime.GOMAXPROCS(0))
}

func TestOutageHeadroomStaysWithinMemoryBudget(t *testing.T) {
	const cacheSize, outageSize = 256 << 20, 200 << 20
	for liveMebibytes, expectedMebibytes := range map[int64]int64{100: 353, 400: 368, 560: 268} {
		require.Equal(t, expectedMebibytes<<20, computeHeapHeadroom(liveMebibytes<<20, cacheSize, outageSize), "liveMebibytes=%d", liveMebibytes)
	}
}
