// Package maintenance runs the background work of a node's storage engine on the node's task queues.
package maintenance

import (
	"time"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/storage/engine"
)

const (
	// maxPause follows a step of work that has just become due. It shrinks to nothing as the debt reaches engine.MaxDebt.
	maxPause = 4 * time.Millisecond
	// A task of work with engine.MaxDebt runs that many steps, because a busy node takes milliseconds to start the next.
	urgentStepCount = 32
	// The scrub reads 8 MiB/s, with few wake-ups.
	scrubStepCount = 4
	scrubPause     = 125 * time.Millisecond
)

// Scheduler decides when each engine.Work runs its next steps. Its methods run on the thread of an env.Machine.
type Scheduler struct {
	environment env.Environment
	maintainer  engine.Maintainer
	hooks       Hooks
	lanes       [env.EngineQueueCount]lane
	// flushWaiters are in the order of their IDs.
	flushWaiters []flushWaiter
}

// Hooks connect a Scheduler to its node.
type Hooks struct {
	// CallAfterLogSync calls done once every record that the log has received is durable.
	CallAfterLogSync func(done func())
	// Stop receives every error, and must stop the machine.
	Stop func(error)
}

type flushWaiter struct {
	id   engine.FlushID
	done func()
}

// lane is the env.Task of one engine.Work.
type lane struct {
	scheduler *Scheduler
	work      engine.Work
	// isBusy is set from the submission of the task until finishedAt.
	isBusy     bool
	finishedAt env.Instant
	// stepCount is the input of Run, and the other two are its results.
	stepCount int
	lastStep  engine.Step
	err       error
}

// NewScheduler returns a Scheduler that starts no work before Advance or FlushState.
func NewScheduler(environment env.Environment, maintainer engine.Maintainer, hooks Hooks) *Scheduler {
	s := &Scheduler{environment: environment, maintainer: maintainer, hooks: hooks}
	for work := range engine.WorkCount {
		s.lanes[work] = lane{scheduler: s, work: work}
	}
	return s
}

// FlushState calls done, from a later input, once every batch that is committed by now is durable.
func (s *Scheduler) FlushState(done func()) {
	s.flushWaiters = append(s.flushWaiters, flushWaiter{s.maintainer.RequestFlush(), done})
	if flush := &s.lanes[engine.WorkFlush]; !flush.isBusy {
		flush.submitSteps(1)
	}
}

// Advance starts the steps that are due, and returns when the next one is.
func (s *Scheduler) Advance(now env.Instant) env.Instant {
	deadline := env.Never
	for index := range s.lanes {
		l := &s.lanes[index]
		if l.isBusy {
			continue
		}
		debt := s.maintainer.GetDebt(l.work)
		// Another goroutine can have completed the flush that a waiter needs.
		if debt == 0 && (l.work != engine.WorkFlush || !s.hasFinishedWaiter()) {
			continue
		}
		if pause, stepCount := choosePace(l.work, debt); l.finishedAt.Add(pause) <= now {
			l.submitSteps(stepCount)
		} else {
			deadline = min(deadline, l.finishedAt.Add(pause))
		}
	}
	return deadline
}

func choosePace(work engine.Work, debt engine.Debt) (pause time.Duration, stepCount int) {
	switch {
	case work == engine.WorkScrub:
		return scrubPause, scrubStepCount
	case debt >= engine.MaxDebt:
		return 0, urgentStepCount
	default:
		return time.Duration(float64(maxPause) * float64(engine.MaxDebt-debt)), 1 + int(4*debt)
	}
}

func (l *lane) submitSteps(stepCount int) {
	l.isBusy, l.stepCount = true, stepCount
	l.scheduler.environment.SubmitTask(env.QueueFlush+env.Queue(l.work), l)
}

// Run implements env.Task.
func (l *lane) Run() {
	maintainer := l.scheduler.maintainer
	l.lastStep = engine.Step{}
	for count := 0; count < l.stepCount && l.err == nil && !l.lastStep.AwaitsLog && maintainer.GetDebt(l.work) > 0; count++ {
		l.lastStep, l.err = maintainer.RunStep(l.work)
	}
}

// Finish implements env.Task.
func (l *lane) Finish() {
	switch {
	case l.err != nil:
		l.scheduler.hooks.Stop(l.err)
	case l.lastStep.AwaitsLog:
		l.scheduler.hooks.CallAfterLogSync(l.becomeIdle)
	default:
		l.becomeIdle()
	}
}

func (l *lane) becomeIdle() {
	s := l.scheduler
	l.isBusy, l.finishedAt = false, s.environment.GetInstant()
	for l.work == engine.WorkFlush && s.hasFinishedWaiter() {
		done := s.flushWaiters[0].done
		s.flushWaiters = s.flushWaiters[1:]
		done()
	}
}

func (s *Scheduler) hasFinishedWaiter() bool {
	return len(s.flushWaiters) > 0 && s.maintainer.IsFlushed(s.flushWaiters[0].id)
}
