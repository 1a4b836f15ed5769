package maintenance

import (
	"time"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/storage/engine"
)

const (
	// engineStepCost is that of one step for the pacer. The worker runs it in parts of engine.MaxStepCost, and yields before each.
	engineStepCost = 256 << 10
	// A task runs the steps that are due in taskInterval, or in the time that the last one took to return to the node.
	// With engine.MaxDebt it runs maxStepCount.
	taskInterval = 4 * time.Millisecond
	maxStepCount = 32
	// awaitedFlushDebt is the lowest debt of a flush that a replica waits for on a loaded node.
	awaitedFlushDebt = engine.MaxDebt * 4 / 5
	// minAwaitedFlushRate is about what that debt requires at the reference load. A lighter load must not slow a repair.
	minAwaitedFlushRate = ProcessorRate * 3 / 4
)

var scrubRates = Rates{Min: 1 << 20, Loaded: 8 << 20, Idle: 8 << 20}

// EngineRunner runs the steps of each engine.Work on the node's task queues.
type EngineRunner struct {
	environment env.Environment
	scheduler   *Scheduler
	maintainer  engine.Maintainer
	hooks       Hooks
	lanes       [env.EngineQueueCount]lane
	// flushWaiters are in the order of their IDs.
	flushWaiters []flushWaiter
	// awaitedID is that of the last call of FlushPromptly.
	awaitedID engine.FlushID
}

// Hooks connect an EngineRunner to its node.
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
	runner  *EngineRunner
	work    engine.Work
	pacer   *Pacer
	yielder Yielder
	// isBusy is set from the submission of the task until the next one may follow.
	isBusy bool
	// turnaround is the time from the submission of the last task, at submittedAt, to its Finish.
	submittedAt env.Instant
	turnaround  time.Duration
	// stepCount and minDebt are the inputs of Run, and the other two are its results.
	minDebt   engine.Debt
	stepCount int
	lastStep  engine.Step
	err       error
}

// NewEngineRunner returns an EngineRunner that starts no work before Advance or a request for a flush.
func NewEngineRunner(environment env.Environment, scheduler *Scheduler, maintainer engine.Maintainer, hooks Hooks) *EngineRunner {
	r := &EngineRunner{environment: environment, scheduler: scheduler, maintainer: maintainer, hooks: hooks}
	for work := range engine.WorkCount {
		r.lanes[work] = lane{runner: r, work: work, pacer: scheduler.NewDeferrablePacer()}
	}
	r.lanes[engine.WorkScrub].pacer = scheduler.NewPacer(scrubRates)
	return r
}

// FlushState calls done, from a later input, once every batch that is committed by now is durable.
func (r *EngineRunner) FlushState(done func()) {
	r.flushWaiters = append(r.flushWaiters, flushWaiter{r.maintainer.RequestFlush(), done})
	if flush := &r.lanes[engine.WorkFlush]; !flush.isBusy {
		flush.submitSteps(1)
	}
}

// FlushPromptly is FlushState for a caller that suspends a replica or an operator's command meanwhile.
func (r *EngineRunner) FlushPromptly(done func()) {
	r.FlushState(done)
	r.awaitedID = r.flushWaiters[len(r.flushWaiters)-1].id
}

// Advance starts the steps that are due, and returns when the next one is.
func (r *EngineRunner) Advance(now env.Instant) env.Instant {
	deadline := env.Never
	for index := range r.lanes {
		l := &r.lanes[index]
		if l.isBusy {
			continue
		}
		debt := r.getDebt(l.work)
		if debt == 0 {
			continue
		}
		if l.work != engine.WorkScrub { // Writes do not add to its work.
			l.pacer.Debt = debt
		}
		if l.work == engine.WorkFlush {
			if l.pacer.Rates.Min = 0; !r.maintainer.IsFlushed(r.awaitedID) {
				l.pacer.Rates.Min = minAwaitedFlushRate
			}
		}
		if startAt := l.pacer.GetStartAt(); startAt > now {
			deadline = min(deadline, startAt)
			continue
		}
		if debt >= engine.MaxDebt {
			l.submitSteps(maxStepCount)
			continue
		}
		stepCount := min(max(l.pacer.ComputeCost(max(taskInterval, l.turnaround))/engineStepCost, 1), maxStepCount)
		l.pacer.ChargeCost(now, stepCount*engineStepCost)
		l.submitSteps(stepCount)
	}
	return deadline
}

func (r *EngineRunner) getDebt(work engine.Work) engine.Debt {
	debt := r.maintainer.GetDebt(work)
	switch {
	case work != engine.WorkFlush:
		return debt
	case r.hasFinishedWaiter(): // Another goroutine has completed the flush.
		return max(debt, awaitedFlushDebt)
	case r.maintainer.IsFlushed(r.awaitedID):
		return debt
	case r.scheduler.IsLoaded():
		return max(debt, awaitedFlushDebt)
	default:
		return engine.MaxDebt
	}
}

func (l *lane) submitSteps(stepCount int) {
	l.isBusy, l.stepCount, l.submittedAt = true, stepCount, l.runner.environment.GetInstant()
	l.minDebt = l.runner.getDebt(l.work)
	l.runner.environment.SubmitTask(env.QueueFlush+env.Queue(l.work), l)
}

// Run implements env.Task.
func (l *lane) Run() {
	maintainer := l.runner.maintainer
	l.lastStep = engine.Step{}
	for cost := 0; cost < l.stepCount*engineStepCost && l.err == nil && !l.lastStep.AwaitsLog; cost += engine.MaxStepCost {
		debt := maintainer.GetDebt(l.work)
		if debt == 0 {
			return
		}
		l.yielder.YieldProcessor(l.runner.environment, max(debt, l.minDebt))
		l.lastStep, l.err = maintainer.RunStep(l.work)
	}
}

// Finish implements env.Task.
func (l *lane) Finish() {
	l.turnaround = l.runner.environment.GetInstant().Sub(l.submittedAt)
	switch {
	case l.err != nil:
		l.runner.hooks.Stop(l.err)
	case l.lastStep.AwaitsLog:
		l.runner.hooks.CallAfterLogSync(l.becomeIdle)
	default:
		l.becomeIdle()
	}
}

func (l *lane) becomeIdle() {
	r := l.runner
	l.isBusy = false
	for l.work == engine.WorkFlush && r.hasFinishedWaiter() {
		done := r.flushWaiters[0].done
		r.flushWaiters = r.flushWaiters[1:]
		done()
	}
}

func (r *EngineRunner) hasFinishedWaiter() bool {
	return len(r.flushWaiters) > 0 && r.maintainer.IsFlushed(r.flushWaiters[0].id)
}
