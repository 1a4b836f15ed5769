package catchup

import (
	"time"

	"github.com/puvela/twinkv/internal/core/env"
)

const (
	// intervalSampleCount is the weight of the earlier samples in source.responseInterval.
	intervalSampleCount = 8
	// budgetChunkFactor allows for the variation of that interval, and for requests that do not fill their chunk.
	budgetChunkFactor = 2
	// maxBusyChunkDuration of the budget bounds the chunks of a busy source, so that a second request may wait there.
	maxBusyChunkDuration = inFlightDuration * 4 / 5
	// busySourceChunkSize takes a source without a spare processor about 1 ms, for which its writes wait.
	busySourceChunkSize = 96 << 10
)

// computeChunkSize returns the size limit of the next request to target. A small chunk of an image uses only a part
// of each block that its source reads. Images are offloaded only across a fast link, so theirs can be larger.
func (p *puller) computeChunkSize(target *source) int {
	limiter := p.getLimiter(target.isRemote)
	switch {
	case target.queue[0].offloadNode != 0:
		return max(limiter.getChunkSize(), min(int(limiter.computeSize(maxChunkDuration)), p.inSiteLimiter.getChunkSize()))
	case target.isRemote:
		return p.computeRemoteChunkSize(target)
	default:
		return limiter.getChunkSize()
	}
}

// computeRemoteChunkSize returns the size at which target delivers its part of the budget, up to maxChunkDuration, and beyond
// that its part of protectedRate. A source answers one request in each iteration of its event loop, so with chunks of a fixed
// size a loaded one would leave the budget unused, or even fall behind its own writes.
func (p *puller) computeRemoteChunkSize(target *source) int {
	now, limiter := p.environment.GetInstant(), &p.remoteLimiter
	sourceCount := max(p.countActiveSources(now, true), 1)
	budgetDuration := min(budgetChunkFactor*target.responseInterval/time.Duration(sourceCount), maxChunkDuration)
	budgetSize := max(int64(limiter.getChunkSize()), limiter.computeSize(budgetDuration))
	if target.isBusy(now) {
		budgetSize = min(budgetSize, busySourceChunkSize)
	}
	protectedSize := int64(float64(p.protectedRate) * target.responseInterval.Seconds() / float64(sourceCount))
	return int(min(max(budgetSize, min(protectedSize, limiter.computeSize(maxBusyChunkDuration))), maxChunkSize))
}

// observeDataResponse ignores the answers to probes, which take their turns in between. Only with further requests
// waiting does the source set the pace.
func (s *source) observeDataResponse(now env.Instant) {
	var interval time.Duration
	if len(s.requests) > 0 && s.dataAt != 0 {
		interval = min(now.Sub(s.dataAt), 2*inFlightDuration)
	}
	s.responseInterval += (interval - s.responseInterval) / intervalSampleCount
	if s.dataAt = 0; len(s.requests) > 0 {
		s.dataAt = now
	}
}
