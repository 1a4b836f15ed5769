package catchup

import (
	"math"
	"time"

	"github.com/puvela/twinkv/internal/core/env"
)

// The sources in the primary site lead shards, so their reads delay writes; those in the secondary site rarely do. A
// puller in the primary site therefore offers the whole repair rate to the secondary site, and asks its own site only
// for the remainder.
//
// No puller knows the total rates, but each sees their ratio. It scales the rate of its in-site sources by
// inSite / (inSite + remote), and the fixed point of that is inSite + remote = repairBytesPerSecond.

const (
	// siteShareHalfLife is the time in which the weight of a response halves.
	siteShareHalfLife = 500 * time.Millisecond
	// inSitePriorSize is added to the in-site bytes, so that the share returns to 1 when the link carries nothing.
	inSitePriorSize = 256 << 10
	// minRequestCount is the shortest pipeline to a source.
	minRequestCount = 2
)

// siteShareMeter holds decaying sums of the response sizes from each site, as of updatedAt.
type siteShareMeter struct {
	inSiteSize, remoteSize float64
	updatedAt              env.Instant
}

func (m *siteShareMeter) advanceTo(now env.Instant) {
	decay := math.Exp2(-float64(now.Sub(m.updatedAt)) / float64(siteShareHalfLife))
	m.inSiteSize, m.remoteSize, m.updatedAt = m.inSiteSize*decay, m.remoteSize*decay, now
}

func (m *siteShareMeter) recordResponse(isRemote bool, size int64) {
	if isRemote {
		m.remoteSize += float64(size)
	} else {
		m.inSiteSize += float64(size)
	}
}

// computeInSiteShare returns a value above 0 and at most 1.
func (m *siteShareMeter) computeInSiteShare() float64 {
	return (m.inSiteSize + inSitePriorSize) / (m.inSiteSize + inSitePriorSize + m.remoteSize)
}

func (p *puller) isInPrimarySite() bool { return p.host.GetTopology().PrimarySite == p.self.Site }

// computeSourceCount returns the request.sourceCount of the next request to target.
func (p *puller) computeSourceCount(now env.Instant, target *source) int {
	count := p.countActiveSources(now, target.isRemote)
	switch {
	case !p.isInPrimarySite():
		count += p.countActiveSources(now, !target.isRemote)
	case !target.isRemote:
		count = int(math.Round(float64(count) / p.siteShare.computeInSiteShare()))
	}
	return min(count, maxSourceCount)
}

// isSaturated reports whether target has all the unanswered requests that it may have. A source with a reduced rate
// has fewer, because a requested image cannot be offloaded, and a request keeps its rate when the share rises.
func (p *puller) isSaturated(target *source) bool {
	limit := maxRequestCount
	if !target.isRemote && p.isInPrimarySite() {
		limit = max(int(math.Ceil(maxRequestCount*p.siteShare.computeInSiteShare())), minRequestCount)
	}
	return len(target.requests) >= limit
}
