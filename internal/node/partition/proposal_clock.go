package partition

import (
	"time"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// forwardStepInterval separates the forward steps of a proposalClock. Package kv keeps a request ID for the
// whole deduplication window despite one forward step within that window.
const forwardStepInterval = kv.DefaultDeduplicationWindow

// proposalClock produces the timestamps of log entries. Request IDs expire by the sum of the positive
// differences between these timestamps, so a wall clock that steps repeatedly would expire them early.
//
// The clock therefore runs at the rate of the monotonic clock. It still follows a step of the wall clock,
// because operators read the timestamps of dropped writes: a backward step at once, since that expires
// nothing, and a forward step at most once per forwardStepInterval.
type proposalClock struct {
	// origin is the wall time at monotonic instant zero. It moves only by whole seconds, so apart from steps
	// the timestamp increases exactly once per monotonic second.
	origin time.Time
	// nextForwardStepAt is the earliest instant at which origin may increase.
	nextForwardStepAt env.Instant
}

// getTimestamp returns Unix seconds, given simultaneous readings of both clocks.
func (c *proposalClock) getTimestamp(now env.Instant, wallTime time.Time) uint32 {
	// Round(0) strips the monotonic reading, which would hide a step from Sub.
	wallOrigin := wallTime.Round(0).Add(-time.Duration(now))
	switch step := wallOrigin.Sub(c.origin).Truncate(time.Second); {
	case c.origin.IsZero():
		c.origin = wallOrigin
	case step < 0:
		c.origin = c.origin.Add(step)
	case step > 0 && now >= c.nextForwardStepAt:
		c.origin, c.nextForwardStepAt = c.origin.Add(step), now.Add(forwardStepInterval)
	}
	return uint32(c.origin.Add(time.Duration(now)).Unix())
}

// getMonotonicReading returns a command.Stamp.Monotonic.
func (p *Partition) getMonotonicReading() int64 { return time.Duration(p.now).Milliseconds() + 1 }

// readProposalClocks must precede a group of proposals.
func (p *Partition) readProposalClocks() {
	wallTime := p.environment.GetWallTime()
	p.proposalTime = p.proposalClock.getTimestamp(p.now, wallTime)
	p.proposalStamp = command.Stamp{Monotonic: p.getMonotonicReading(), WallTime: wallTime.UnixMilli()}
}
