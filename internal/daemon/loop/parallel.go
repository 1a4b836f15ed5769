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
	l.stripeWorkers.runStep(count, work)
	l.poller.ResumeDetached() // The iteration is long, so reading and decoding should overlap its remainder.
}

// RunOnGoroutines calls work for each index below count. Each goroutine, including the caller's, takes the next
// index until none is left. So the caller never waits for a goroutine that has not found a free processor.
func RunOnGoroutines(count int, work func(index int)) {
	step := newParallelStep(count, work)
	for range min(count, runtime.GOMAXPROCS(0)) - 1 {
		go step.runRemaining()
	}
	step.runRemaining()
	step.unfinished.Wait()
}

// parallelStep hands the indexes below count to any number of goroutines.
type parallelStep struct {
	count                       int64
	work                        func(index int)
	startedCount, finishedCount atomic.Int64
	unfinished                  sync.WaitGroup
}

func newParallelStep(count int, work func(index int)) *parallelStep {
	step := &parallelStep{count: int64(count), work: work}
	step.unfinished.Add(count)
	return step
}

func (s *parallelStep) runRemaining() {
	for index := s.startedCount.Add(1) - 1; index < s.count; index = s.startedCount.Add(1) - 1 {
		s.work(int(index))
		s.finishedCount.Add(1)
		s.unfinished.Done()
	}
}

func (s *parallelStep) isFinished() bool { return s.finishedCount.Load() == s.count }
