// Package linkbudget applies the arithmetic of package budget to the storage nodes' reports, and tells each node how
// fast it may pull across the link.
package linkbudget

import (
	"time"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/controller/session"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/protocol/budget"
)

// replicaOverhead is the need of a replica whose backlog is not estimated yet.
const replicaOverhead = 256

// laggingRateDelay exceeds the age of the writes in a reported rate.
const laggingRateDelay = 3 * time.Second

// Allocator divides the link's spare capacity among the nodes that catch up.
type Allocator struct {
	state    *metadata.State
	sessions *session.Table
	shares   map[base.NodeID]*share
	backlog  budget.BacklogTrend
	// longestSeconds is the result of GetLongestSeconds.
	longestSeconds float64
	// laggingRates is indexed by the site that pulls.
	laggingRates [base.SiteCount]budget.MovingAverage
}

// share is one node's part of the budget.
type share struct {
	// catchUpBudget is for the next directive, and sentCatchUpBudget was in the last one.
	catchUpBudget, sentCatchUpBudget int64
	// protectedCatchUpRate is the part of catchUpBudget that comes from budget.ComputeMinimumRate.
	protectedCatchUpRate int64
	// pullingSince is the last time that the node had no backlog across the link, or was down.
	pullingSince env.Instant
	backlog      budget.BacklogTrend
}

// NewAllocator returns an Allocator that reads the reports of sessions.
func NewAllocator(state *metadata.State, sessions *session.Table) *Allocator {
	return &Allocator{state: state, sessions: sessions, shares: map[base.NodeID]*share{}}
}

func (a *Allocator) getShare(id base.NodeID) *share {
	if a.shares[id] == nil {
		a.shares[id] = &share{pullingSince: a.sessions.Get(id).CreatedAt}
	}
	return a.shares[id]
}

// AddShare adds the rates of node id to a directive that is about to be sent.
func (a *Allocator) AddShare(id base.NodeID, directive *controlpb.Directive) {
	share := a.getShare(id)
	directive.CatchUpBudget, share.sentCatchUpBudget = share.catchUpBudget, share.catchUpBudget
	directive.ProtectedCatchUpRate = share.protectedCatchUpRate
}

// GetBacklog returns the trend of the samples of SampleBacklog.
func (a *Allocator) GetBacklog() budget.BacklogTrend { return a.backlog }

// GetLongestSeconds returns the longest time that any node whose backlog decreases needs for it, as of SampleBacklog. The
// trend of the total would hide such a node for as long as the others progress.
func (a *Allocator) GetLongestSeconds() float64 { return a.longestSeconds }

// ComputeCatchUpBudget returns the bytes per second that the secondary site may pull.
func (a *Allocator) ComputeCatchUpBudget() float64 {
	return a.computeSiteBudget(a.state.Topology.PrimarySite.GetOther())
}

// computeSiteBudget returns the bytes per second that the nodes of site may pull from the other site.
func (a *Allocator) computeSiteBudget(site base.SiteID) float64 {
	foregroundRate := a.sumForegroundRates()[site.GetOther()]
	linkCapacity := float64(a.state.Settings.LinkBitsPerSecond) / 8
	return budget.ComputeSpareRate(linkCapacity, a.state.Settings.GetLinkBudget(), foregroundRate, a.estimateLaggingRate(site))
}

// computeProtectedRate returns the part of the budget of site that its catch-up needs in order to end.
func (a *Allocator) computeProtectedRate(site base.SiteID) float64 {
	foregroundRate := a.sumForegroundRates()[site.GetOther()]
	linkCapacity := float64(a.state.Settings.LinkBitsPerSecond) / 8
	return budget.ComputeMinimumRate(linkCapacity, foregroundRate, a.estimateLaggingRate(site))
}

// estimateLaggingRate is sumLaggingRate, except that it stays at the recent average between bursts of writes.
func (a *Allocator) estimateLaggingRate(site base.SiteID) float64 {
	rate, _ := a.sumLaggingRate(site)
	return max(rate, float64(a.laggingRates[site]))
}

func (a *Allocator) sampleLaggingRate(site base.SiteID) {
	if rate, isMeasured := a.sumLaggingRate(site); isMeasured {
		a.laggingRates[site].AddSample(rate, timing.ReportInterval)
	} else {
		a.laggingRates[site] = 0
	}
}

// sumLaggingRate returns the bytes per second by which writes extend the backlog of site. It has no result at the start
// of a catch-up, when the measurement still describes the outage.
func (a *Allocator) sumLaggingRate(site base.SiteID) (rate float64, isMeasured bool) {
	var pullDuration time.Duration
	for node, s := range a.sessions.IterateStorageNodes {
		switch {
		case !a.sessions.IsFresh(s):
		case node.Site != site:
			rate += s.Report.Load.GetLaggingByteRate()
		case s.Report.Load.GetCatchUpRemainingBytes() > 0:
			pullDuration = max(pullDuration, a.sessions.GetNow().Sub(a.getShare(node.ID).pullingSince))
		}
	}
	if pullDuration < laggingRateDelay {
		return 0, false
	}
	return rate, true
}

// sumForegroundRates returns the bytes per second that each site sends to the other.
func (a *Allocator) sumForegroundRates() (rates [base.SiteCount]float64) {
	for node, s := range a.sessions.IterateStorageNodes {
		if a.sessions.IsFresh(s) {
			rates[node.Site] += s.Report.Load.GetForegroundByteRate()
		}
	}
	return rates
}

// ComputeForegroundRate returns the bytes per second in the busier direction of the link.
func (a *Allocator) ComputeForegroundRate() float64 {
	rates := a.sumForegroundRates()
	return max(rates[0], rates[1])
}

// isRepairingOnly reports whether site crosses the link only with offloaded images. A node offloads a few at a time,
// so its backlog is often zero at a report, and says nothing about its need. Its number of replicas does.
func (a *Allocator) isRepairingOnly(site base.SiteID) bool {
	return site == a.state.Topology.PrimarySite && a.state.Mode.ActiveID.GetMode() == base.ModeSync
}

// DivideBudget runs once per timing.ReportInterval. Each direction of the link has its own budget.
func (a *Allocator) DivideBudget() {
	for site := range base.SiteID(base.SiteCount) {
		var shares []*share
		var demands []budget.Demand
		var totalSize float64
		for node, s := range a.sessions.IterateStorageNodes {
			if node.Site != site {
				continue
			}
			load, demand := s.Report.Load, budget.Demand{IsUp: a.sessions.IsUp(s), GrantedRate: float64(a.getShare(node.ID).sentCatchUpBudget)}
			if !demand.IsUp || load.GetCatchUpRemainingBytes() == 0 {
				a.getShare(node.ID).pullingSince = a.sessions.GetNow()
			}
			demand.RemainingSize = float64(load.GetCatchUpRemainingBytes() + replicaOverhead*int64(load.GetCatchUpCount()))
			demand.MeasuredRate, demand.PullDuration = load.GetCatchUpByteRate(), a.sessions.GetNow().Sub(a.getShare(node.ID).pullingSince)
			if a.isRepairingOnly(site) {
				demand.RemainingSize, demand.PullDuration = float64(replicaOverhead*(1+load.GetCatchUpCount())), 0
			}
			shares, demands = append(shares, a.getShare(node.ID)), append(demands, demand)
			if demand.IsUp {
				totalSize += demand.RemainingSize
			}
		}
		a.sampleLaggingRate(site)
		protectedRate := a.computeProtectedRate(site)
		for i, rate := range budget.DivideRate(a.computeSiteBudget(site), demands) {
			// A node whose rate is capped because its source is slow still needs its whole part of protectedRate.
			neededRate := protectedRate * demands[i].RemainingSize / max(totalSize, 1)
			shares[i].catchUpBudget, shares[i].protectedCatchUpRate = max(1, int64(rate)), int64(min(rate, neededRate))
		}
	}
}

// SampleBacklog runs once per timing.ReportInterval.
func (a *Allocator) SampleBacklog() {
	var totalSize int64
	a.longestSeconds = 0
	for node, s := range a.sessions.IterateStorageNodes {
		var size int64
		// In sync mode the link carries a repair, a few shards at a time, so the total has no trend.
		if a.sessions.IsUp(s) && a.state.Mode.ActiveID.GetMode() != base.ModeSync {
			size = s.Report.Load.GetCatchUpRemainingBytes()
		}
		totalSize += size
		trend := &a.getShare(node.ID).backlog
		trend.AddSample(a.sessions.GetNow(), size)
		if rate, _ := trend.ComputeNetRate(); rate >= 1 {
			a.longestSeconds = max(a.longestSeconds, float64(size)/rate)
		}
	}
	a.backlog.AddSample(a.sessions.GetNow(), totalSize)
}
