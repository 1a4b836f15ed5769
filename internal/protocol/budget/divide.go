// Package budget decides how fast each node may pull catch-up data across the link. It has no I/O.
//
// Foreground traffic is served first. The rest of the link budget is divided so that all nodes finish
// together. A node gets more only after another has been
// told to take less, so the rates in force never add up to more than the budget.
package budget

import "time"

const (
	// ForegroundMargin allows for the growth of foreground traffic, whose measurement is a second old.
	ForegroundMargin = 1.15
	// overheadShare of the link budget covers controller traffic and framing.
	overheadShare = 0.03
	// minSpareShare of the link budget goes to catch-up however much foreground traffic there is.
	minSpareShare = 0.05
	// Catch-up gets at least laggingFactor times the rate of the writes that it must also copy, or it would never end.
	// The backlog then shrinks as fast as it grew.
	laggingFactor = 2
	// That minimum and the foreground traffic together stay within maxLinkShare of the link's capacity. A full link
	// would queue heartbeats and the writes of current shards.
	maxLinkShare = 0.9

	// While no node pulls, each holds an equal part of idleShare, so that it can start before it is heard.
	// While some do, the others share standbyShare.
	idleShare    = 0.5
	standbyShare = 0.02
	// A node that has pulled for settleDuration gets at most growthFactor times its measured rate, or
	// minCapShare of an equal part. What a stalled node cannot use thus goes to the others. The factor is
	// large because a node that uses a fixed fraction of its rate would otherwise lose more each second.
	settleDuration = 3 * time.Second
	growthFactor   = 3
	minCapShare    = 0.25
)

// ComputeSpareRate returns the bytes per second of linkBudget that foregroundRate leaves to catch-up. laggingRate is
// that of the writes to shards which catch up. It can raise the result above linkBudget, but not to linkCapacity.
func ComputeSpareRate(linkCapacity, linkBudget, foregroundRate, laggingRate float64) float64 {
	unusedRate := linkBudget*(1-overheadShare) - foregroundRate*ForegroundMargin
	return max(unusedRate, linkBudget*minSpareShare, ComputeMinimumRate(linkCapacity, foregroundRate, laggingRate))
}

// ComputeMinimumRate returns the part of ComputeSpareRate that keeps catch-up faster than the writes that it must copy.
func ComputeMinimumRate(linkCapacity, foregroundRate, laggingRate float64) float64 {
	maxRate := linkCapacity*maxLinkShare - foregroundRate*ForegroundMargin
	return max(min(laggingRate*laggingFactor, maxRate), 0)
}

// Demand describes one node of the pulling site. Rates are in bytes per second.
type Demand struct {
	IsUp          bool
	RemainingSize float64
	// GrantedRate is the rate that the node was last told.
	GrantedRate  float64
	MeasuredRate float64
	// PullDuration is how long the node has had a backlog without interruption.
	PullDuration time.Duration
}

// DivideRate returns the next rate of each node.
func DivideRate(totalRate float64, demands []Demand) []float64 {
	rates := computeTargets(totalRate, demands)
	freeRate, requestedRate := totalRate, 0.0
	for i, demand := range demands {
		if demand.IsUp {
			freeRate -= demand.GrantedRate
			requestedRate += max(rates[i]-demand.GrantedRate, 0)
		}
	}
	for i, demand := range demands {
		if increase := rates[i] - demand.GrantedRate; demand.IsUp && increase > 0 && freeRate < requestedRate {
			rates[i] = demand.GrantedRate + increase*max(freeRate, 0)/requestedRate
		}
	}
	return rates
}

// computeTargets divides totalRate in proportion to the remaining bytes, within each node's cap.
func computeTargets(totalRate float64, demands []Demand) []float64 {
	rates, equalRate := make([]float64, len(demands)), totalRate/float64(len(demands))
	var open []int // The nodes whose rate is not decided.
	for i, demand := range demands {
		if demand.IsUp && demand.RemainingSize > 0 {
			open = append(open, i)
		}
	}
	restingRate := equalRate * standbyShare
	if len(open) == 0 {
		restingRate = equalRate * idleShare
	}
	for i := range rates {
		rates[i] = restingRate
	}
	freeRate := totalRate - restingRate*float64(len(demands)-len(open))
	for len(open) > 0 {
		var totalSize, cappedRate float64
		for _, i := range open {
			totalSize += demands[i].RemainingSize
		}
		var uncapped []int
		for _, i := range open {
			rates[i] = freeRate * demands[i].RemainingSize / totalSize
			limit := max(demands[i].MeasuredRate*growthFactor, equalRate*minCapShare)
			if demands[i].PullDuration >= settleDuration && rates[i] > limit {
				rates[i], cappedRate = limit, cappedRate+limit
			} else {
				uncapped = append(uncapped, i)
			}
		}
		if len(uncapped) == len(open) {
			break
		}
		open, freeRate = uncapped, freeRate-cappedRate
	}
	return rates
}
