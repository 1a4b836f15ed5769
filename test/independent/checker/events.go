package checker

import (
	"slices"

	"github.com/puvela/twinkv/test/independent/record"
)

// checkEvents checks the promises that apply only to what the driver did.
func (c *checker) checkEvents() {
	for _, event := range c.Events {
		switch event.Kind {
		case record.EventAccident:
			c.checkRefusal(PromiseLastCopy, event)
		case record.EventFalseEvidence:
			c.checkRefusal(PromiseReport, event)
		case record.EventWritesBlocked:
			if _, count := c.countWritesWithin(event); c.fails(PromiseBlockedWrites, count == 0) {
				c.addExample(PromiseBlockedWrites, "%d writes were acknowledged at %s despite %s", count, formatInterval(event.Interval), event.Detail)
			}
		case record.EventBareMajority:
			if sentCount, count := c.countWritesWithin(event); sentCount > 0 && c.fails(PromiseThirdVoter, count > 0) {
				c.addExample(PromiseThirdVoter, "none of %d writes was acknowledged at %s without nodes=%v", sentCount, formatInterval(event.Interval), event.Nodes)
			}
		case record.EventRejoin:
			c.result.Figures["rejoin_transferred_bytes"] += event.TransferredBytes
			c.result.Figures["rejoin_unchanged_bytes"] += event.UnchangedBytes
			if c.fails(PromiseRejoin, event.TransferredBytes < event.UnchangedBytes) {
				c.addExample(PromiseRejoin, "the rejoin at %s has transferred_bytes=%d, enough for a copy of unchanged_bytes=%d",
					formatInterval(event.Interval), event.TransferredBytes, event.UnchangedBytes)
			}
		}
	}
}

func (c *checker) checkRefusal(promise string, event *record.Event) {
	if c.fails(promise, event.IsRefused) {
		c.addExample(promise, "expected a refusal at %s: %s", formatInterval(event.Interval), event.Detail)
	}
}

// countWritesWithin counts the writes to the shards of event that were first sent during it, and those of them that
// were also acknowledged during it.
func (c *checker) countWritesWithin(event *record.Event) (sentCount, acknowledgedCount int) {
	for _, write := range c.Writes {
		start := write.Attempts[0].Start
		if start < event.Start || start > event.End || !event.AffectsShard(write.Shard) {
			continue
		}
		sentCount++
		if slices.ContainsFunc(write.Attempts, func(attempt record.Attempt) bool { return attempt.Code == "" && attempt.End <= event.End }) {
			acknowledgedCount++
		}
	}
	return sentCount, acknowledgedCount
}
