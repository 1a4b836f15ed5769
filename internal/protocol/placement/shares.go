package placement

import (
	"maps"
	"math"
	"math/bits"
	"slices"
)

const (
	// A node's quota is minFillRatio of the replicas that fit on its disk, or fillTolerance times the ratio of its whole site
	// if that is more. A small disk thus has space for the growth of its replicas, and equal disks cause no move.
	minFillRatio  = 0.5
	fillTolerance = 1.1
	// limitPrecision is the number of significant bits of a replica limit, so that it rarely changes and causes a new plan.
	limitPrecision = 5
)

// Disk is what a node has reported about its space.
type Disk struct {
	ReplicaCount int
	// StoredSize includes deleted data that is not reclaimed yet. SpareSize is negative if the disk is low.
	StoredSize, SpareSize int64
}

// ComputeReplicaLimit returns how many replicas of replicaSize bytes fit on d. The result is constant for a disk with ample space.
func (d Disk) ComputeReplicaLimit(replicaSize int64, shardCount int) int {
	limit := int(min(max(d.StoredSize+d.SpareSize, 0)/max(replicaSize, 1), int64(float64(shardCount)/minFillRatio)*2))
	if d.SpareSize < replicaSize { // Its own replicas may be larger than replicaSize.
		limit = min(limit, d.ReplicaCount)
	}
	shift := max(bits.Len(uint(limit))-limitPrecision, 0)
	return limit >> shift << shift
}

func (n *Node) getReplicaLimit() float64 {
	if !n.HasReplicaLimit {
		return math.Inf(1)
	}
	return float64(n.ReplicaLimit)
}

// assignQuotas sets the quotas of the nodes that must hold the slotCount replicas of a site. If those do not fit, no move can
// help, and the quotas are unlimited.
func assignQuotas(nodes []*plannedNode, slotCount int) {
	limitSum := 0.0
	for _, node := range nodes {
		limitSum += node.getReplicaLimit()
	}
	fillRatio := min(max(minFillRatio, fillTolerance*float64(slotCount)/limitSum), 1)
	for _, node := range nodes {
		node.quota = math.Inf(1)
		if limitSum >= float64(slotCount) {
			node.quota = fillRatio * node.getReplicaLimit()
		}
	}
}

// assignShares sets the shares of a site's nodes as evenly as their quotas allow. A rack gets at most one replica of each
// shard, if the other racks can hold the rest. The replicas of slow nodes are not shared out.
func assignShares(nodes []*plannedNode) {
	racks, rackLimits, total := map[string][]*plannedNode{}, map[string]float64{}, 0.0
	shardCount := 0.0
	for _, node := range nodes {
		shardCount += float64(node.replicaCount) / 2
		racks[node.Rack] = append(racks[node.Rack], node)
		if node.IsSlow {
			rackLimits[node.Rack] -= float64(node.replicaCount)
		} else {
			total += float64(node.replicaCount)
		}
	}
	names := slices.Sorted(maps.Keys(racks))
	for _, name := range names {
		rackLimits[name] = max(rackLimits[name]+shardCount, 0)
	}
	sumRacks := func(level float64) (sum float64) {
		for _, name := range names {
			sum += min(sumShares(racks[name], level), rackLimits[name])
		}
		return sum
	}
	if sumRacks(total) < total-1 {
		for _, name := range names {
			rackLimits[name] = total
		}
	}
	siteLevel := findLevel(total, sumRacks)
	for _, name := range names {
		level := min(siteLevel, findLevel(rackLimits[name], func(level float64) float64 { return sumShares(racks[name], level) }))
		for _, node := range racks[name] {
			node.share = min(level, node.quota)
		}
	}
}

// sumShares returns the replicas that nodes take if each takes up to level.
func sumShares(nodes []*plannedNode, level float64) (sum float64) {
	for _, node := range nodes {
		if !node.IsSlow {
			sum += min(level, node.quota)
		}
	}
	return sum
}

// findLevel returns the highest level up to total whose sum, which rises with it, is below total.
func findLevel(total float64, computeSum func(level float64) float64) float64 {
	low, high := 0.0, total
	for high-low > 1e-6 {
		if middle := (low + high) / 2; computeSum(middle) < total {
			low = middle
		} else {
			high = middle
		}
	}
	return math.Round(high*1e3) / 1e3
}
