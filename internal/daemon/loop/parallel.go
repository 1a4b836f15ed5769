package loop

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// minInputsPerThread is the work, at about a microsecond per input, that is worth waking another thread.
const minInputsPerThread = 128

// maxPartsPerThread lets the threads that start early take over work from those that start late.
const maxPartsPerThread = 4

// ChooseParallelism implements env.Environment.
func (l *Loop) ChooseParallelism(inputCount int) int {
	if inputCount < 2*minInputsPerThread {
		return 1
	}
	return min(inputCount/minInputsPerThread, maxPartsPerThread*runtime.GOMAXPROCS(0))
}

// RunParallel implements env.Environment.
func (l *Loop) RunParallel(count int, work func(index int)) {
	RunOnGoroutines(count, work)
	l.poller.ResumeDetached() // The iteration is long, so reading and decoding should overlap its remainder.
}

// RunOnGoroutines calls work for each index below count. Each goroutine, including the caller's, takes the next
// index until none is left. So the caller never waits for a goroutine that has not found a free processor.
func RunOnGoroutines(count int, work func(index int)) {
	var startedCount atomic.Int64
	var unfinished sync.WaitGroup
	unfinished.Add(count)
	runRemaining := func() {
		for index := int(startedCount.Add(1)) - 1; index < count; index = int(startedCount.Add(1)) - 1 {
			work(index)
			unfinished.Done()
		}
	}
	for range min(count, runtime.GOMAXPROCS(0)) - 1 {
		go runRemaining()
	}
	runRemaining()
	unfinished.Wait()
}
