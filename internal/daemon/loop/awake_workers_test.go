package loop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAwakeWorkersRunEachIndexOnceAndEnd(t *testing.T) {
	workers := awakeWorkers{maxSpinningCount: 3}
	for stepIndex := range 2000 {
		callCounts := make([]int, 1+stepIndex%32)
		workers.runStep(len(callCounts), func(index int) { callCounts[index]++ })
		for _, count := range callCounts {
			require.Equal(t, 1, count)
		}
	}
	require.Eventually(t, func() bool { return workers.spinningCount.Load() == 0 }, 10*time.Second, time.Millisecond)
}
