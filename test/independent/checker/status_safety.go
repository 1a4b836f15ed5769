package checker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/puvela/twinkv/test/independent/record"
)

// maxStatusAge is the documented age of the facts behind a status.
const maxStatusAge = 2500 * time.Millisecond

// checkStatusSafety checks that no status claims more safety than the faults and the acknowledgments allow.
func (c *checker) checkStatusSafety() {
	singleSiteTimes := map[*record.Event][]int64{}
	for _, event := range c.eventsByKind[record.EventSitesSeparated] {
		singleSiteTimes[event] = c.listSingleSiteTimes(event)
	}
	for _, status := range c.Statuses {
		if status.Stale {
			c.checkClaim(status, status.StateID == 0 && status.SingleSiteWriteCount == nil && status.Severity != "ok", "it is stale")
			continue
		}
		c.checkClaim(status, status.Severity != "ok" || isSync(status.StateID), "the mode is not sync")
		// The facts can be from any instant of this interval.
		facts := record.Interval{Start: status.Start - int64(maxStatusAge+c.options.DeadlineTolerance), End: status.End}
		for _, report := range c.promotions {
			if report.Generation == status.Generation && report.reportedAt < facts.Start {
				c.checkClaim(status, status.Verdict == report.Verdict || status.Verdict == record.VerdictPossibleDataLoss,
					"the report has verdict="+report.Verdict)
			}
		}
		for _, event := range c.Events {
			if event.Contains(facts) {
				singleSiteCount, _ := slices.BinarySearch(singleSiteTimes[event], facts.Start)
				c.checkStatusDuring(status, event, uint64(singleSiteCount))
			}
		}
	}
}

// listSingleSiteTimes returns the sorted acknowledgment times of the writes that cannot have crossed separation.
func (c *checker) listSingleSiteTimes(separation *record.Event) (times []int64) {
	if separation.IsOneWay {
		return nil
	}
	for _, write := range c.writesByID {
		if write.start >= separation.Start && len(write.effects) > 0 && write.effects[0].end <= separation.End {
			times = append(times, write.effects[0].end)
		}
	}
	slices.Sort(times)
	return times
}

func (c *checker) checkStatusDuring(status *record.Status, event *record.Event, singleSiteCount uint64) {
	affectedCount := cmp.Or(len(event.Shards), status.ShardCount)
	endangeredCount := status.UnavailableShardCount + status.UnprotectedShardCount
	circumstance := fmt.Sprintf("%s holds for %d shards at %s", event.Kind, affectedCount, formatInterval(event.Interval))
	switch event.Kind {
	case record.EventSitesSeparated:
		c.checkClaim(status, status.Severity != "ok" && status.LinkState != "up", circumstance)
		c.checkClaim(status, endangeredCount+status.ThirdVoterShardCount >= status.ShardCount, circumstance)
		if bound := status.SingleSiteWriteCount; bound != nil {
			c.checkClaim(status, *bound >= singleSiteCount, fmt.Sprintf("%d writes are in one site, not at most %d", singleSiteCount, *bound))
		}
	case record.EventNoMajority:
		c.checkClaim(status, status.Severity != "ok" && status.UnavailableShardCount >= affectedCount, circumstance)
	case record.EventBareMajority:
		c.checkClaim(status, endangeredCount >= affectedCount, circumstance)
	}
}

func (c *checker) checkClaim(status *record.Status, holds bool, circumstance string) {
	if c.fails(PromiseStatusSafety, holds) {
		c.addExample(PromiseStatusSafety, "the status at %s is %+v, although %s", formatInterval(status.Interval), *status, circumstance)
	}
}
