package chaos

import (
	"maps"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/dev/history"
	"github.com/puvela/twinkv/internal/dev/workload"
)

// The stall targets, in milliseconds.
const (
	nodeFaultStall = 1500
	shortFlapStall = 3500
	linkCutStall   = 5000
)

func (t *trial) checkStall(finished *load, limit float64) {
	t.checkTarget("max_stall_ms", float64(finished.MaxStall), limit)
}

func (t *trial) checkNoFailure(finished *load) {
	t.checkRequirement("no operation fails", finished.ErrorCount == 0, "error_count=%d %v", finished.ErrorCount, finished.Errors)
}

// checkNoModeChange requires that the load saw one state, that it is sync, and that it is still active.
func (t *trial) checkNoModeChange(finished *load) {
	stateIDs, current := finished.listStateIDs(), base.StateID(t.monitor.getStatus().GetStateId())
	t.checkRequirement("no mode change", slices.Equal(stateIDs, []base.StateID{current}) && current.GetMode() == base.ModeSync,
		"acknowledged state IDs=%v, final state_id=%d", stateIDs, current)
}

// checkMasked requires that clients saw nothing of a fault but a short stall.
func (t *trial) checkMasked(finished *load) {
	t.checkStall(finished, nodeFaultStall)
	t.checkNoFailure(finished)
	t.checkNoModeChange(finished)
}

// checkMemoryIsBounded compares the memory now and after duration. A quarter allows for garbage collection.
func (t *trial) checkMemoryIsBounded(duration time.Duration) {
	before := t.sumMemory()
	t.sleepFor(duration)
	t.recordFigure("memory_mib", t.sumMemory())
	t.checkTarget("memory_growth_ratio", t.sumMemory()/max(1, before), 1.25)
}

// countSuspicions returns how often a node has logged that a peer became unreachable.
func (t *trial) countSuspicions() int { return t.countLogLines(`"reachable":false`) }

func (l *load) listStateIDs() []base.StateID { return slices.Sorted(maps.Keys(l.WritesByStateID)) }

// countAcknowledgments returns the number of acknowledged writes that match.
func (l *load) countAcknowledgments(matches func(*history.Record) bool) (count int) {
	for record := range l.recorded.IterateRecords() {
		if record.IsAcknowledgedWrite() && matches(record) {
			count++
		}
	}
	return count
}

// listIntervals returns the seconds of the timeline that lie within a period.
func (l *load) listIntervals(from, until time.Duration) []workload.Interval {
	return slices.DeleteFunc(slices.Clone(l.Timeline), func(interval workload.Interval) bool {
		return interval.EndSeconds-1 < from.Seconds() || interval.EndSeconds > until.Seconds()
	})
}

// findWorstP99 returns the highest write p99 of any second within a period, in milliseconds.
func (l *load) findWorstP99(from, until time.Duration) (worst float64) {
	for _, interval := range l.listIntervals(from, until) {
		worst = max(worst, float64(interval.WriteP99))
	}
	return worst
}
