package leader

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/protocol/budget"
)

// replicaOverhead is the need of a replica whose backlog is not estimated yet.
const replicaOverhead = 256

// laggingRateDelay exceeds the age of the writes in a reported rate.
const laggingRateDelay = 3 * time.Second

// computeCatchUpBudget returns the bytes per second that the secondary site may pull.
func (l *Leader) computeCatchUpBudget() float64 {
	return l.computeSiteBudget(l.state.Topology.PrimarySite.GetOther())
}

// computeSiteBudget returns the bytes per second that the nodes of site may pull from the other site.
func (l *Leader) computeSiteBudget(site base.SiteID) float64 {
	foregroundRate := l.sumForegroundRates()[site.GetOther()]
	linkCapacity := float64(l.state.Settings.LinkBitsPerSecond) / 8
	return budget.ComputeSpareRate(linkCapacity, l.state.Settings.GetLinkBudget(), foregroundRate, l.estimateLaggingRate(site))
}

// computeProtectedRate returns the part of the budget of site that its catch-up needs in order to end.
func (l *Leader) computeProtectedRate(site base.SiteID) float64 {
	foregroundRate := l.sumForegroundRates()[site.GetOther()]
	linkCapacity := float64(l.state.Settings.LinkBitsPerSecond) / 8
	return budget.ComputeMinimumRate(linkCapacity, foregroundRate, l.estimateLaggingRate(site))
}

// estimateLaggingRate is sumLaggingRate, except that it stays at the recent average between bursts of writes.
func (l *Leader) estimateLaggingRate(site base.SiteID) float64 {
	rate, _ := l.sumLaggingRate(site)
	return max(rate, float64(l.laggingRates[site]))
}

func (l *Leader) sampleLaggingRate(site base.SiteID) {
	if rate, isMeasured := l.sumLaggingRate(site); isMeasured {
		l.laggingRates[site].AddSample(rate, timing.ReportInterval)
	} else {
		l.laggingRates[site] = 0
	}
}

// sumLaggingRate returns the bytes per second by which writes extend the backlog of site. It has no result at the start
// of a catch-up, when the measurement still describes the outage.
func (l *Leader) sumLaggingRate(site base.SiteID) (rate float64, isMeasured bool) {
	var pullDuration time.Duration
	for node, s := range l.iterateStorageNodes {
		switch {
		case !l.isFresh(s):
		case node.Site != site:
			rate += s.report.Load.GetLaggingByteRate()
		case s.report.Load.GetCatchUpRemainingBytes() > 0:
			pullDuration = max(pullDuration, l.now.Sub(s.pullingSince))
		}
	}
	if pullDuration < laggingRateDelay {
		return 0, false
	}
	return rate, true
}

// sumForegroundRates returns the bytes per second that each site sends to the other.
func (l *Leader) sumForegroundRates() (rates [base.SiteCount]float64) {
	for node, s := range l.iterateStorageNodes {
		if l.isFresh(s) {
			rates[node.Site] += s.report.Load.GetForegroundByteRate()
		}
	}
	return rates
}

// computeForegroundRate returns the bytes per second in the busier direction of the link.
func (l *Leader) computeForegroundRate() float64 {
	rates := l.sumForegroundRates()
	return max(rates[0], rates[1])
}

// isRepairingOnly reports whether site crosses the link only with offloaded images. A node offloads a few at a time,
// so its backlog is often zero at a report, and says nothing about its need. Its number of replicas does.
func (l *Leader) isRepairingOnly(site base.SiteID) bool {
	return site == l.state.Topology.PrimarySite && l.state.Mode.ActiveID.GetMode() == base.ModeSync
}

// divideBudget runs once per timing.ReportInterval. Each direction of the link has its own budget.
func (l *Leader) divideBudget() {
	for site := range base.SiteID(base.SiteCount) {
		var sessions []*session
		var demands []budget.Demand
		var totalSize float64
		for node, s := range l.iterateStorageNodes {
			if node.Site != site {
				continue
			}
			load, demand := s.report.Load, budget.Demand{IsUp: l.isUp(s), GrantedRate: float64(s.sentCatchUpBudget)}
			if !demand.IsUp || load.GetCatchUpRemainingBytes() == 0 {
				s.pullingSince = l.now
			}
			demand.RemainingSize = float64(load.GetCatchUpRemainingBytes() + replicaOverhead*int64(load.GetCatchUpCount()))
			demand.MeasuredRate, demand.PullDuration = load.GetCatchUpByteRate(), l.now.Sub(s.pullingSince)
			if l.isRepairingOnly(site) {
				demand.RemainingSize, demand.PullDuration = float64(replicaOverhead*(1+load.GetCatchUpCount())), 0
			}
			sessions, demands = append(sessions, s), append(demands, demand)
			if demand.IsUp {
				totalSize += demand.RemainingSize
			}
		}
		l.sampleLaggingRate(site)
		protectedRate := l.computeProtectedRate(site)
		for i, rate := range budget.DivideRate(l.computeSiteBudget(site), demands) {
			// A node whose rate is capped because its source is slow still needs its whole part of protectedRate.
			neededRate := protectedRate * demands[i].RemainingSize / max(totalSize, 1)
			sessions[i].catchUpBudget, sessions[i].protectedCatchUpRate = max(1, int64(rate)), int64(min(rate, neededRate))
		}
	}
}

func (l *Leader) sampleBacklog() {
	var remainingSize int64
	for _, s := range l.iterateStorageNodes {
		// In sync mode the link carries a repair, a few shards at a time, so the total has no trend.
		if l.isUp(s) && l.state.Mode.ActiveID.GetMode() != base.ModeSync {
			remainingSize += s.report.Load.GetCatchUpRemainingBytes()
		}
	}
	l.backlog.AddSample(l.now, remainingSize)
}
