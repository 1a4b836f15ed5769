package engine

import (
	"sync"
	"sync/atomic"
	"time"
)

// Work is one sequence of background jobs. Different ones may run at the same time.
type Work uint8

const (
	// WorkFlush writes the write buffer.
	WorkFlush Work = iota
	// WorkMerge combines the runs of one tier.
	WorkMerge
	// WorkLongMerge does so too, and alone combines all runs of a tree, which can take minutes.
	WorkLongMerge
	// WorkClean copies live values out of extents.
	WorkClean
	// WorkRemove removes obsolete files.
	WorkRemove
	// WorkScrub verifies all files.
	WorkScrub
	// WorkCount is the number of the above.
	WorkCount
)

// Debt says how far a Work is behind. Zero means that it has nothing to do.
type Debt float64

const (
	// MaxDebt and more mean that the steps should follow each other without a pause.
	MaxDebt Debt = 1
	// minDebt is that of work that has just become due.
	minDebt Debt = 0.05
	// minDrainingDebt is the debt below which deferrable work pauses during Conditions.IsDrainingBacklog.
	minDrainingDebt Debt = 0.5
	// idleFlushDelayCount is the number of Options.CleanupDelay after which a change is flushed, however few follow it.
	idleFlushDelayCount = 2
)

// Step is the result of Maintainer.RunStep.
type Step struct {
	// AwaitsLog asks the owner to sync the log before the next step. A follower applies entries before it has logged
	// them, and the bodies of those would be written twice.
	AwaitsLog bool
}

// Conditions are what the planning of background work needs to know about the world.
type Conditions struct {
	Now time.Time
	// LogRetention is how long values should stay in the log, so that those which are soon overwritten are never copied.
	LogRetention time.Duration
	// ExpiryAge is about the age from which Kind.MakeExpiryTest accepts a record, or zero if that is unknown.
	ExpiryAge time.Duration
	// LongExpiryAge is that of a Kind with HasLongExpiry, unless ExpiryAge is higher.
	LongExpiryAge time.Duration
	// IsSpaceLow makes the engine remove even small amounts of garbage, and soon.
	IsSpaceLow bool
	ViewLimit  ViewLimit
	// MaxCleanOutputSize, unless zero, excludes the extents whose cleaning would write more before it frees anything.
	MaxCleanOutputSize int64
	// IsDrainingBacklog says that the keys with SeparateTemporary are being read and deleted. Work on them would be wasted.
	IsDrainingBacklog bool
	// ExpectsLists says that most new log entries will become the bodies of lists. NoteEntries then computes their
	// checksums, which costs a fraction of what it does once their data has left the processor's cache.
	ExpectsLists bool
}

func (c Conditions) getTimestamp() timestamp { return timestamp(max(c.Now.UnixMilli(), 1)) }

// Maintainer is the part of an Engine through which its owner runs the background work. Without such an owner, only
// commits and Flush write files, and no garbage is removed. Only RunStep does I/O.
type Maintainer interface {
	// SetConditions must be called about once a second.
	SetConditions(conditions Conditions)
	GetDebt(work Work) Debt
	// RunStep does about a millisecond of work, or one sync. After an error the Engine accepts no more changes.
	RunStep(work Work) (Step, error)
	// RequestFlush returns an ID that is flushed once every batch that was committed before the call is durable.
	RequestFlush() FlushID
	IsFlushed(id FlushID) bool
	// IsBufferFull reports that commits will soon have to wait for a flush.
	IsBufferFull() bool
}

// RunDueWork runs the steps of every Work except the scrub, until none has a debt.
func RunDueWork(maintainer Maintainer) error {
	for work := WorkFlush; work < WorkScrub; {
		if maintainer.GetDebt(work) == 0 {
			work++
			continue
		}
		if _, err := maintainer.RunStep(work); err != nil {
			return err
		}
		work = WorkFlush
	}
	return nil
}

// maintenanceState is the part of a database that schedules its background work.
type maintenanceState struct {
	workers [WorkCount]worker
	// requestedID and flushedID are values of FlushID.
	requestedID, flushedID atomic.Uint64
	// flushScratches, which is parallel to Options.Kinds, and wasFlushBehind belong to WorkFlush.
	flushScratches [kindSlotCount]flushScratch
	wasFlushBehind bool
	flushProgress  flushProgress
	mergeRamps     [WorkCount]mergeRamp
	// scrubbedAt is the timestamp of the end of the last scrub, or of the first SetConditions.
	scrubbedAt atomic.Int64
	// lastViewSequence is that of the newest shardView.
	lastViewSequence atomic.Uint64
	lastListID       atomic.Uint64
	// plans is the result of the last updatePlans.
	plans atomic.Pointer[planSummary]

	planMutex  sync.Mutex // Guards the fields below. It is never held during I/O.
	conditions Conditions
	// merges has the plan that each Work is running, or nil.
	merges [WorkCount]*mergePlan
	// failedAt is when each Work last met damage or a full disk.
	failedAt [WorkCount]timestamp
	// The write buffer's segment with changedID has had changes since changedAt.
	changedID   FlushID
	changedAt   timestamp
	damagedKeys [][]byte
	// recoveredRanges are the next Damage.RecoveredRanges.
	recoveredRanges RangeSet
}

type planSummary struct {
	debts [WorkCount]Debt
	// isPaused stops even a job that is running.
	isPaused [WorkCount]bool
	usage    Usage
	// isSpaceLow is that of Conditions.
	isSpaceLow bool
}

func (s *planSummary) pauseDeferrableWork() {
	for _, work := range [...]Work{WorkLongMerge, WorkClean, WorkScrub} {
		s.isPaused[work] = s.debts[work] < minDrainingDebt
	}
}

func (d *database) getConditions() Conditions {
	d.planMutex.Lock()
	defer d.planMutex.Unlock()
	return d.conditions
}

func (d *database) SetConditions(conditions Conditions) {
	now, lastID := conditions.getTimestamp(), d.buffer.getLastID()
	d.scrubbedAt.CompareAndSwap(0, int64(now))
	d.log.expectsLists.Store(conditions.ExpectsLists)
	d.planMutex.Lock()
	if d.conditions = conditions; d.changedID != lastID {
		d.changedID, d.changedAt = lastID, now
	}
	delay := idleFlushDelayCount * d.options.CleanupDelay
	if conditions.IsSpaceLow {
		delay /= lowSpaceRateFactor
	}
	if d.changedAt.getAge(now) >= delay {
		d.RequestFlush() // A deletion frees nothing until it is flushed.
	}
	d.planMutex.Unlock()
	d.updatePlans()
}

// makePlanner requires planMutex.
func (d *database) makePlanner(current *version) planner {
	return planner{options: &d.options, version: current, conditions: d.conditions, running: d.merges[:]}
}

// updatePlans computes the debts that follow from the current version and conditions.
func (d *database) updatePlans() {
	d.planMutex.Lock()
	defer d.planMutex.Unlock()
	current := d.buffer.acquireVersion()
	defer current.releaseReader()
	p, summary := d.makePlanner(current), &planSummary{isSpaceLow: d.conditions.IsSpaceLow}
	now, cleaning := d.conditions.getTimestamp(), p.planCleaning()
	summary.debts[WorkClean], summary.usage.CompactionDebt = cleaning.debt, cleaning.dueSize
	for _, work := range [...]Work{WorkMerge, WorkLongMerge} {
		due, dueSize := p.planMerge(work)
		if due != nil {
			summary.debts[work] = due.debt
		}
		if work == WorkLongMerge {
			summary.usage.CompactionDebt += dueSize
		}
		if running := d.merges[work]; running != nil {
			summary.debts[work] = max(summary.debts[work], p.computeRunningDebt(running))
			summary.usage.CompactionDebt += running.totals.size
		}
		if previous := d.plans.Load(); previous == nil || previous.debts[work] == 0 {
			d.mergeRamps[work].startSize.Store(d.buffer.getTotalSize())
		}
	}
	if at := timestamp(d.scrubbedAt.Load()); at != 0 && at.getAge(now) >= d.options.CleanupDelay/2 {
		summary.debts[WorkScrub] = minDebt
	}
	for work, at := range d.failedAt {
		if at != 0 && at.getAge(now) < d.options.CleanupDelay/8 {
			summary.debts[work] = 0
		}
	}
	if d.enforceViewLimit(current, d.conditions.ViewLimit) {
		summary.debts[WorkClean], summary.debts[WorkLongMerge] = 0, 0
	}
	if d.conditions.IsDrainingBacklog && !d.conditions.IsSpaceLow && d.files.damagedCount.Load() == 0 {
		summary.pauseDeferrableWork()
	}
	for _, t := range current.trees {
		summary.usage.FileSize += t.runs.sumTables().size
		summary.usage.RunCount = max(summary.usage.RunCount, len(t.runs))
	}
	for index := range current.extents {
		summary.usage.FileSize += current.extents[index].info.size
	}
	d.plans.Store(summary)
}

func (d *database) GetUsage() Usage { return d.plans.Load().usage }

func (d *database) GetDebt(work Work) Debt {
	debt := d.getPlannedDebt(work)
	if (work == WorkMerge || work == WorkLongMerge) && !d.plans.Load().isSpaceLow {
		return d.mergeRamps[work].limitDebt(debt, d.buffer.getTotalSize(), d.buffer.flushSize)
	}
	return debt
}

func (d *database) getPlannedDebt(work Work) Debt {
	switch {
	case d.options.ReadOnly || d.plans.Load().isPaused[work]:
		return 0
	case work == WorkFlush:
		return d.getFlushDebt()
	case work == WorkRemove:
		return minDebt * Debt(d.files.obsoleteCount.Load())
	case d.workers[work].isRunning.Load():
		return max(minDebt, d.plans.Load().debts[work])
	default:
		return d.plans.Load().debts[work]
	}
}

// claimMerge returns the next merge of work, or nil. No other merge takes its runs until releaseMerge.
func (d *database) claimMerge(work Work) *mergePlan {
	d.planMutex.Lock()
	defer d.planMutex.Unlock()
	current := d.buffer.acquireVersion()
	defer current.releaseReader()
	p := d.makePlanner(current)
	plan, _ := p.planMerge(work)
	if plan != nil {
		plan.outputID, d.merges[work] = d.makeRunID(), plan
	}
	return plan
}

func (d *database) releaseMerge(work Work) {
	d.planMutex.Lock()
	defer d.planMutex.Unlock()
	d.merges[work] = nil
}

// postponeWork follows a job that has failed without harm.
func (d *database) postponeWork(work Work, cause error) {
	d.options.Logger.Warn("postponed background work", "work", work, "error", cause)
	d.planMutex.Lock()
	defer d.planMutex.Unlock()
	d.failedAt[work] = d.conditions.getTimestamp()
}
