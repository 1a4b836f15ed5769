package txmessage

import (
	"time"

	"github.com/puvela/twinkv/internal/core/transaction"
)

// Clock is a node's hybrid logical clock, in microseconds. It orders only the requests that wait for a key. With a logical
// clock alone, a rarely used home would create attempts that appear old, and whose votes no get could withhold.
type Clock struct{ reading transaction.Priority }

// AllocatePriority returns a priority that is younger than all that the clock has observed.
func (c *Clock) AllocatePriority(wallTime time.Time) transaction.Priority {
	c.reading = max(c.reading+1, transaction.Priority(max(wallTime.UnixMicro(), 0)))
	return c.reading
}

// ObservePriority raises the clock to priority.
func (c *Clock) ObservePriority(priority transaction.Priority) { c.reading = max(c.reading, priority) }

// GetReading returns the youngest priority that the clock has allocated or observed.
func (c *Clock) GetReading() transaction.Priority { return c.reading }
