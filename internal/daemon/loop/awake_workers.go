package loop

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// maxSpinDuration covers the serial work between two parallel steps of a busy node.
	maxSpinDuration = 200 * time.Microsecond
	// minSpinProcessorCount leaves half of the processors, and at least four, to the apply workers and the flush.
	minSpinProcessorCount = 8
)

// awakeWorkers run parallel steps. A thread that has slept starts about as late as a stripe lasts, so the caller would run most
// stripes itself. Up to maxSpinningCount workers therefore poll for the next step before they end (journal/design/node-cpu.md).
type awakeWorkers struct {
	maxSpinningCount int32
	spinningCount    atomic.Int32
	// latest is the running step, or else the last one.
	latest atomic.Pointer[parallelStep]
}

func chooseSpinningCount() int32 {
	if count := min(runtime.GOMAXPROCS(0), runtime.NumCPU()); count >= minSpinProcessorCount {
		return int32(count/2 - 1)
	}
	return 0
}

// runStep is RunOnGoroutines. Its calls must not overlap.
func (w *awakeWorkers) runStep(count int, work func(index int)) {
	step := newParallelStep(count, work)
	spinningCount := int(w.spinningCount.Load())
	w.latest.Store(step)
	for range min(count, runtime.GOMAXPROCS(0)) - 1 - spinningCount {
		go w.runWorker(step)
	}
	step.runRemaining()
	if w.maxSpinningCount > 0 {
		spinUntil(step.isFinished)
	}
	step.unfinished.Wait()
}

func (w *awakeWorkers) runWorker(step *parallelStep) {
	for hasStep := true; hasStep; step = w.latest.Load() {
		step.runRemaining()
		hasStep = w.spinningCount.Add(1) <= w.maxSpinningCount && spinUntil(func() bool { return w.latest.Load() != step })
		w.spinningCount.Add(-1)
	}
}

// spinUntil returns false if isDone has not held within maxSpinDuration.
func spinUntil(isDone func() bool) bool {
	for start := time.Now(); !isDone(); {
		if time.Since(start) > maxSpinDuration {
			return false
		}
	}
	return true
}
