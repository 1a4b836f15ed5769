package partition

import (
	"time"

	"github.com/puvela/twinkv/internal/core/command"
)

// heldWriteInterval is how long a leader refuses clients after a command.StatusWritesHeld, before it appends another write.
const heldWriteInterval = time.Second

// trackHeldWrite takes the result of a write.
func (r *replica) trackHeldWrite(status command.Status) {
	if status == command.StatusWritesHeld {
		r.leadership.heldWriteDeadline = r.partition.now.Add(heldWriteInterval)
	}
}

func (r *replica) areWritesHeld() bool {
	return r.partition.settings.WritesHeld || r.partition.now < r.leadership.heldWriteDeadline
}
