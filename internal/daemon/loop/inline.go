package loop

import (
	"iter"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/env"
)

// maxInlineDuration is the time after which an iteration leaves its remaining inline tasks to their workers.
const maxInlineDuration = 300 * time.Microsecond

// inlineState is the inline tasks of a Loop. Its machineMutex guards it.
type inlineState struct {
	// dueTasks were submitted in the running iteration.
	dueTasks    []inlineSubmission
	idleRunners []*inlineRunner
}

type inlineSubmission struct {
	queue env.Queue
	task  env.InlineTask
}

// inlineRunner is a coroutine, so that a task that is about to wait can continue on another goroutine.
type inlineRunner struct {
	task env.InlineTask
	// resume runs task until it is finished, or until its first call of beforeWait.
	resume func() (isFinished, _ bool)
	stop   func()
}

func newInlineRunner() *inlineRunner {
	r := &inlineRunner{}
	r.resume, r.stop = iter.Pull(func(yield func(isFinished bool) bool) {
		isDetached := false
		detach := func() {
			if !isDetached {
				isDetached = true
				yield(false)
			}
		}
		for hasTask := true; hasTask; hasTask = yield(true) {
			r.task.RunInline(detach)
			r.task, isDetached = nil, false
		}
	})
	return r
}

// runInlineTasks follows Advance, so that the tasks delay no frame. It reports whether it has called a Finish.
func (l *Loop) runInlineTasks(deadline env.Instant) (hasFinished bool) {
	count := len(l.inline.dueTasks)
	for _, due := range l.inline.dueTasks[:count] {
		if l.GetInstant() >= deadline {
			l.queueTask(due.queue, due.task)
		} else if l.context.Err() == nil && l.startInlineTask(due.task) {
			hasFinished = true
			l.deliverInput(&input{task: due.task})
		}
	}
	l.inline.dueTasks = slices.Delete(l.inline.dueTasks, 0, count)
	return hasFinished
}

// startInlineTask leaves Finish to the caller if it returns true.
func (l *Loop) startInlineTask(task env.InlineTask) (isFinished bool) {
	state := &l.inline
	if len(state.idleRunners) == 0 {
		state.idleRunners = append(state.idleRunners, newInlineRunner())
	}
	last := len(state.idleRunners) - 1
	runner := state.idleRunners[last]
	runner.task = task
	if isFinished, _ = runner.resume(); isFinished {
		return true
	}
	state.idleRunners = state.idleRunners[:last]
	l.workers.Go(func() {
		runner.resume()
		l.Submit(func() {
			state.idleRunners = append(state.idleRunners, runner)
			task.Finish()
		})
	})
	return false
}

func (s *inlineState) stopRunners() {
	for _, runner := range s.idleRunners {
		runner.stop()
	}
	s.idleRunners = nil
}
