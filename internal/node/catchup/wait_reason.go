package catchup

import (
	"time"

	"github.com/puvela/twinkv/internal/core/env"
)

// WaitReason says what keeps a node from requesting or sending more.
type WaitReason uint8

const (
	// WaitLinkBudget and WaitInSiteRate mean that the puller has used its rate from the other site, or from its own.
	WaitLinkBudget WaitReason = iota
	WaitInSiteRate
	// WaitRemoteSource and WaitInSiteSource mean that the puller can request nothing before a source there has answered.
	WaitRemoteSource
	WaitInSiteSource
	// WaitOwnStorage means that the puller's log, apply queues or write buffer are full.
	WaitOwnStorage
	// WaitEntryPacer and WaitImagePacer mean that the node, as a source, delays a request.
	WaitEntryPacer
	WaitImagePacer
	waitReasonCount
)

func (r WaitReason) String() string {
	return [waitReasonCount]string{
		"link_budget", "in_site_rate", "remote_source", "in_site_source", "own_storage", "entry_pacer", "image_pacer",
	}[r]
}

// WaitDurations has the total time for which each WaitReason has applied. Several can apply at once.
type WaitDurations [waitReasonCount]time.Duration

// waitReasonSet has one bit for each WaitReason.
type waitReasonSet uint8

func (s *waitReasonSet) add(reason WaitReason) { *s |= 1 << reason }

// waitMeter sums the durations of the reasons that each call of Manager.Advance ends with.
type waitMeter struct {
	durations WaitDurations
	reasons   waitReasonSet
	updatedAt env.Instant
}

// finishInterval counts the time up to now, and clears the reasons.
func (m *waitMeter) finishInterval(now env.Instant) {
	for reason := WaitReason(0); m.reasons != 0; reason, m.reasons = reason+1, m.reasons>>1 {
		if m.reasons&1 != 0 {
			m.durations[reason] += now.Sub(m.updatedAt)
		}
	}
	m.updatedAt = now
}
