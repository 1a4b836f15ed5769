package loop

import (
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRunParallelCallsEachIndexOnce(t *testing.T) {
	l := newLoop(t)
	for count := 1; count <= 200; count++ {
		callCounts := make([]int, count)
		l.RunParallel(count, func(index int) { callCounts[index]++ })
		require.Equal(t, slices.Repeat([]int{1}, count), callCounts)
	}
}

// Each call waits for all others, so a serial implementation would deadlock.
func TestRunParallelIsConcurrent(t *testing.T) {
	const count = 4
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(count)) // RunParallel starts at most one goroutine per processor.
	var unstarted sync.WaitGroup
	unstarted.Add(count)
	hasFinished := make([]bool, count)
	newLoop(t).RunParallel(count, func(index int) {
		unstarted.Done()
		unstarted.Wait()
		hasFinished[index] = true
	})
	require.NotContains(t, hasFinished, false)
}

func TestChooseParallelism(t *testing.T) {
	l := newLoop(t)
	require.Equal(t, 1, l.ChooseParallelism(2*minInputsPerThread-1))
	require.Equal(t, 3, l.ChooseParallelism(3*minInputsPerThread))
	require.Equal(t, maxPartsPerThread*runtime.GOMAXPROCS(0), l.ChooseParallelism(1<<30))
}
