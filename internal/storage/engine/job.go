package engine

import (
	"errors"
	"iter"
	"sync"
	"sync/atomic"
	"syscall"
)

// job is one flush, merge, cleaning or scrub. It is a coroutine: its code is sequential, and it runs only within
// RunStep, until it has used the cost of one step.
type job struct {
	database *database
	worker   *worker
	yield    func(Step) bool
	// remainingCost is what the current step may still use.
	remainingCost int
	// waitsForSpace is set in a flush, whose failure stops the engine. Any other job gives up its space instead.
	waitsForSpace bool
	// err is the first failed write of a fileWriter, or errClosed.
	err error
	// unlistedFiles were created by the job, and are not in a version.
	unlistedFiles []*storedFile
}

// addCost ends the step once it has used its cost. The job must return after an error.
func (j *job) addCost(cost int) error {
	if j.remainingCost -= cost; j.remainingCost > 0 {
		return nil
	}
	return j.endStep(Step{})
}

// endStep returns from RunStep. The job must hold no mutex.
func (j *job) endStep(result Step) error {
	if j.err == nil && !j.yield(result) {
		j.err = errClosed
	}
	j.remainingCost = j.database.options.getStepCost()
	return j.err
}

func (j *job) runWork(work Work) error {
	switch work {
	case WorkFlush:
		return j.runFlush()
	case WorkMerge, WorkLongMerge:
		return j.runMerge(work)
	case WorkClean:
		return j.runCleaning()
	case WorkRemove:
		return j.database.files.removeObsoleteFile(j.database.log.file.Load(), j.database.mayReuseSegments())
	default:
		return j.runScrub()
	}
}

// worker runs the jobs of one Work.
type worker struct {
	isRunning atomic.Bool

	mutex sync.Mutex // Is held during a step, and guards the fields below.
	// resume and stop control the current job while isRunning is set. result is its error once it has ended.
	resume func() (Step, bool)
	stop   func()
	result error
	// hashes is the memory of tableWriter.hashes in a merge.
	hashes []uint64
}

func (d *database) RunStep(work Work) (Step, error) {
	w := &d.workers[work]
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err := d.getFailure(); err != nil || d.options.ReadOnly {
		return Step{}, err
	}
	if !w.isRunning.Swap(true) {
		w.resume, w.stop = iter.Pull(func(yield func(Step) bool) {
			j := job{database: d, worker: w, yield: yield, remainingCost: d.options.getStepCost(), waitsForSpace: work == WorkFlush}
			w.result = j.runWork(work)
			for _, file := range j.unlistedFiles {
				d.files.markObsolete(file)
			}
		})
	}
	step, hasMore := w.resume()
	if hasMore {
		return step, nil
	}
	defer w.isRunning.Store(false)
	defer d.updatePlans()
	// A merge or a cleaning that fails has changed nothing. Damage is repaired, and a full disk refuses puts meanwhile.
	isHarmless := errors.Is(w.result, ErrCorrupt) || errors.Is(w.result, syscall.ENOSPC)
	if isHarmless && work != WorkFlush && work != WorkRemove {
		d.postponeWork(work, w.result)
	} else if w.result != nil {
		_ = d.recordFailure(w.result)
	}
	return Step{}, d.getFailure()
}

func (w *worker) stopJob() {
	if w.isRunning.Swap(false) {
		w.stop()
	}
}
