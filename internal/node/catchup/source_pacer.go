package catchup

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
)

const (
	// repairBytesPerSecond is the rate of all sources of a repair together. It rebuilds 267 GB in under 13 minutes.
	repairBytesPerSecond = 360_000_000
	// One source sends from 1/maxSourceCount to 1/minSourceCount of that rate.
	minSourceCount = 4
	maxSourceCount = 32
)

// sourcePacer limits the image bytes that a node sends to all its peers together. Every node of a site pulls from
// the same few sources during a repair, so the pullers' own limits would leave those without processor time for writes.
//
// Only a puller knows how many sources share the work, so each request carries that number.
type sourcePacer struct {
	// readyAt is when the bytes that were admitted so far have been paid off.
	readyAt env.Instant
	// waiting holds the peers whose next request needs admission, in order of arrival.
	waiting []*peer
}

// countActiveSources counts the recently used sources of one site.
func (p *puller) countActiveSources(now env.Instant, isRemote bool) (count int) {
	for _, candidate := range p.sources {
		isActive := candidate.progressAt != 0 && now.Sub(candidate.progressAt) < timing.ImageRequestTimeout
		if isActive && candidate.isRemote == isRemote {
			count++
		}
	}
	return count
}

// needsAdmission reports whether the response can have image data. A probe and a log-only image have none.
func (r *request) needsAdmission() bool {
	return r.sizeLimit > 0 && slices.ContainsFunc(r.pulls, func(p pull) bool { return p.isImage && !p.isLogOnly })
}

// chargeSize counts size bytes of the response to served, or refunds them if size is negative.
func (p *sourcePacer) chargeSize(now env.Instant, served *request, size int) {
	rate := repairBytesPerSecond / max(served.sourceCount, minSourceCount)
	p.readyAt = max(p.readyAt, now.Add(-burstDuration)).Add(time.Duration(size) * time.Second / time.Duration(rate))
}

// admitRequests starts the waiting requests that the rate allows, and returns when to call it again.
func (s *server) admitRequests(now env.Instant) env.Instant {
	p := &s.pacer
	for len(p.waiting) > 0 {
		if p.readyAt > now {
			return p.readyAt
		}
		owner := p.waiting[0]
		p.waiting, owner.isWaiting = p.waiting[1:], false
		// receiveRequest may have dropped the request that the peer was queued for.
		if next := owner.queue[0]; next.needsAdmission() {
			p.chargeSize(now, next, next.sizeLimit)
		}
		s.startJob(owner)
	}
	return env.Never
}
