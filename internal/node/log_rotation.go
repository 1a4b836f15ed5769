package node

import (
	"time"

	"github.com/puvela/twinkv/internal/core/env"
)

// maxCheckpointInterval bounds how long a log that grows slowly keeps its segments from the cleaner, and so how long
// they hold a deleted value.
const maxCheckpointInterval = 10 * time.Minute

// rotateIdleLog moves a log that has had no checkpoint for long to a new segment. The checkpoint that follows releases
// all earlier ones.
func (c *checkpointer) rotateIdleLog(now env.Instant) {
	if c.phase != checkpointIdle || c.idleSince == 0 {
		c.idleSince = now
	}
	if now.Sub(c.idleSince) < maxCheckpointInterval {
		return
	}
	c.phase = checkpointRotating
	c.log.RotateSegment(func() {
		// A batch that is in flight may still be in the old segment.
		c.log.CallAfterSync(func() { c.phase, c.triggerSize = checkpointIdle, c.getLogGrowth() })
	})
}
