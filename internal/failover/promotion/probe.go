package promotion

import (
	"cmp"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/failover"
)

const (
	// shortProbeDivisor gives the part of Coordinator.ProbeTimeout for which a promotion waits for a site that has just been silent.
	shortProbeDivisor = 8
	// maxSilentFenceAge bounds the time for which a fence stands in for that wait.
	maxSilentFenceAge = time.Minute
)

// probeAfterFence is Coordinator.ProbeCluster, except that it does not repeat the fence's whole wait for a lost site. A
// c.ProbeTimeout other than the default applies in full.
func probeAfterFence(c *failover.Coordinator) (*failover.ClusterView, error) {
	if cmp.Or(c.ProbeTimeout, failover.DefaultProbeTimeout) != failover.DefaultProbeTimeout {
		return c.ProbeCluster()
	}
	short, start := *c, c.GetWallTime()
	short.ProbeTimeout = failover.DefaultProbeTimeout / shortProbeDivisor
	view, err := short.ProbeCluster()
	hasTimedOut := c.GetWallTime().Sub(start).Abs() >= short.ProbeTimeout
	if !hasTimedOut || err == nil && isOnlyFencedSiteSilent(view, c.GetWallTime()) {
		return view, err
	}
	return c.ProbeCluster()
}

// isOnlyFencedSiteSilent reports whether neither view nor a recent fence has reached the primary site, and that site is not needed
// as a witness: the fence has no operator's evidence that it could refute, and every secondary node has answered with a current
// disk and knows of no switchover.
func isOnlyFencedSiteSilent(view *failover.ClusterView, now time.Time) bool {
	secondaries := view.ListIntact(view.GetSecondarySite())
	fence := findLatestFence(secondaries)
	return fence != nil && fence.FencedSite == view.SiteNames[view.PrimarySite] && len(fence.PrimaryNodes) == 0 &&
		fence.PrimaryStoppedAt == nil && fence.HighestAckedStateId == 0 &&
		now.Sub(fence.ConfirmedAt.AsTime()).Abs() <= maxSilentFenceAge &&
		len(view.States)+len(view.RolledBack) == len(secondaries) && len(view.ListMissing(view.GetSecondarySite(), secondaries)) == 0 &&
		!slices.ContainsFunc(secondaries, func(node failover.NodeResponse) bool { return !node.State.DiskCurrent }) &&
		!mayFencedSiteBePromoted(view, secondaries)
}
