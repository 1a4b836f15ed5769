package proposalclock

import (
	"time"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// forwardStepInterval separates the forward steps of a Clock. Package kv keeps a request ID for the
// whole deduplication window despite one forward step within that window.
const forwardStepInterval = kv.DefaultDeduplicationWindow

// Clock is the clock of one node. The zero value starts at its first wall time.
type Clock struct {
	// origin is the wall time at monotonic instant zero. It moves only by whole seconds, so apart from steps
	// the timestamp increases exactly once per monotonic second.
	origin time.Time
	// nextForwardStepAt is the earliest instant at which origin may increase.
	nextForwardStepAt env.Instant
}

// GetTimestamp returns Unix seconds, given simultaneous readings of both clocks.
func (c *Clock) GetTimestamp(now env.Instant, wallTime time.Time) uint32 {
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
