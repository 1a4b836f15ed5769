package checker

import (
	"slices"

	"github.com/puvela/twinkv/test/independent/record"
)

// checkModeChanges counts the switches to async, and compares those of each scenario with what its faults permit.
// Within a generation the cluster skips no async state ID, so the count includes states that no poll has seen.
func (c *checker) checkModeChanges() {
	current := c.listCurrentStatuses()
	c.result.Figures["switches_to_async"] = int64(countAsyncSwitches(current))
	for _, event := range c.eventsByKind[record.EventModeLimit] {
		// The last poll before the event has the state from which the first change starts.
		var statuses []*record.Status
		for _, status := range current {
			if status.End < event.Start {
				statuses = statuses[:0]
			}
			if status.Start <= event.End {
				statuses = append(statuses, status)
			}
		}
		count := countAsyncSwitches(statuses)
		c.result.Figures["switches_to_async/"+event.Detail] += int64(count)
		if limit := event.AsyncSwitches; c.fails(PromiseModeChanges, len(statuses) > 1 && limit.Min <= count && count <= limit.Max) {
			c.addExample(PromiseModeChanges, "scenario=%s at %s has %d switches to async in %d status polls, expected %d to %d",
				event.Detail, formatInterval(event.Interval), count, len(statuses), limit.Min, limit.Max)
		}
	}
}

// countAsyncSwitches counts the async state IDs above the lowest ID of each generation in statuses, up to its highest.
func countAsyncSwitches(statuses []*record.Status) (count int) {
	stateIDs := map[uint32][]uint64{}
	for _, status := range statuses {
		stateIDs[status.Generation] = append(stateIDs[status.Generation], status.StateID)
	}
	for _, ids := range stateIDs {
		count += int((slices.Max(ids)+1)/3 - (slices.Min(ids)+1)/3)
	}
	return count
}

// checkPlannedOperations checks that no write through the Go client or the proxy fails during a restart or a switchover.
// The other interfaces depend on one node, which may be the one that restarts.
func (c *checker) checkPlannedOperations() {
	for _, event := range c.eventsByKind[record.EventPlannedOperation] {
		for _, write := range c.Writes {
			for _, attempt := range write.Attempts {
				if !event.Contains(attempt.Interval) || attempt.Node != "" || attempt.HasShortDeadline || isOversized(write) {
					continue
				}
				isAnswered := attempt.Code == "" || isRejection(attempt.Code) || attempt.Code == record.CodeRequestIDReused
				if c.fails(PromisePlannedOperations, isAnswered) {
					c.addExample(PromisePlannedOperations, "write=%d of shard=%d through %s at %s failed with code=%s during the %s",
						write.ID, write.Shard, attempt.Transport, formatInterval(attempt.Interval), attempt.Code, event.Detail)
				}
			}
		}
	}
}
