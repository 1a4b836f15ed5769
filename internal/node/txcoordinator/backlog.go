package txcoordinator

import "github.com/puvela/twinkv/internal/core/env"

// backlogDetector tells a step that waits in the queue of a saturated node from a lost one. Repeating the former would lengthen
// that queue, and so cause further repeats (journal/bugs/transfer-overload.md). Steps are answered roughly in order, so a step
// counts as queued while replies to older ones arrive. Those are finite, so a lost step is still repeated.
type backlogDetector struct {
	// startedAt is that of the oldest step with a recent reply, which arrived at answeredAt.
	startedAt, answeredAt env.Instant
}

func (d *backlogDetector) observeReply(startedAt, now env.Instant) {
	if startedAt <= d.startedAt || now.Sub(d.answeredAt) >= minReplyTimeout/2 {
		d.startedAt, d.answeredAt = startedAt, now
	}
}

func (d *backlogDetector) isQueued(startedAt, now env.Instant) bool {
	return d.startedAt <= startedAt && now.Sub(d.answeredAt) < minReplyTimeout
}
