package partition

import (
	"time"

	"github.com/puvela/twinkv/internal/core/command"
)

// nextPartTimeout is how long a leader refuses clients after a part of a reapplied transaction, although writes have been
// resumed. A client's write could make a later part a conflict, which leaves the earlier ones applied.
const nextPartTimeout = 30 * time.Second

// heldWriteInterval is how long a leader refuses clients after a command.StatusWritesHeld, before it appends another write.
const heldWriteInterval = time.Second

// trackHeldWrite takes the result of a write. The shard's own hold outlasts nextPartTimeout and a change of leader.
func (r *replica) trackHeldWrite(status command.Status) {
	if status == command.StatusWritesHeld {
		r.leadership.nextPartDeadline = max(r.leadership.nextPartDeadline, r.partition.now.Add(heldWriteInterval))
	}
}

// trackReappliedParts takes an encoded command that the leader has appended.
func (r *replica) trackReappliedParts(data []byte) {
	if !command.IsReapplication(data) {
		return
	}
	switch part, _ := command.DecodeReapplication(data); {
	case part.IsDryRun:
	case part.RemainingPartCount > 0 && !part.IsRefused:
		r.leadership.nextPartDeadline = r.partition.now.Add(nextPartTimeout)
	default:
		r.leadership.nextPartDeadline = 0
	}
}

func (r *replica) areWritesHeld() bool {
	return r.partition.settings.WritesHeld || r.partition.now < r.leadership.nextPartDeadline
}
