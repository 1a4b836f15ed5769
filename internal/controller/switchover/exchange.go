package switchover

import (
	"fmt"
	"strings"
	"time"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/placement"
)

const (
	// The exchange waits until the nodes report that they know the new primary site, within these bounds. A learner whose
	// node failed as step 2 began then gets no vote.
	minExchangeDelay, maxExchangeDelay = 2 * timing.TickInterval, 2 * time.Second
	// settleTimeout bounds the wait, without progress, for roles that a slow node never gets.
	settleTimeout = 2 * timing.StableAfter
)

// exchangeProgress is the state of step 3.
type exchangeProgress struct {
	areLayoutsExchanged bool
	// progressAt is the last change of either count. A stall says nothing about the time after a node's failure or return.
	unsettledCount, upCount int
	progressAt              env.Instant
}

// shardCounts sums the reports of the storage nodes that are up.
type shardCounts struct {
	upCount int
	// servingCount has only the shards that are led in the primary site.
	unsettledCount, servingCount, protectedCount int
	// outdatedNodes lack the current topology, and unsettledNodes lead an unsettled shard.
	outdatedNodes, unsettledNodes []string
}

func (d *Driver) countShards() (counts shardCounts) {
	for node, s := range d.Sessions.IterateStorageNodes {
		if !d.Sessions.IsUp(s) {
			continue
		}
		load := s.Report.Load
		counts.upCount++
		counts.unsettledCount += int(load.GetUnsettledCount())
		counts.protectedCount += int(load.GetServingCount()) - int(load.GetUnprotectedCount())
		if node.Site == d.State.Topology.PrimarySite {
			counts.servingCount += int(load.GetServingCount())
		}
		if s.Report.TopologyVersion != d.State.Topology.Version {
			counts.outdatedNodes = append(counts.outdatedNodes, node.Name)
		}
		if load.GetUnsettledCount() > 0 {
			counts.unsettledNodes = append(counts.unsettledNodes, node.Name)
		}
	}
	return counts
}

func (c *shardCounts) describeStall() string {
	switch {
	case len(c.outdatedNodes) > 0:
		return "the topology does not reach " + strings.Join(c.outdatedNodes, ", ")
	case len(c.unsettledNodes) > 0:
		return "shards that are led by " + strings.Join(c.unsettledNodes, ", ") + " cannot move"
	default:
		return "shards have no leader in the new primary site"
	}
}

// decideExchange returns the change of step 3 or 4. All layouts change at once, because a link cut stops each shard until
// it has moved. The shards' leaders pace their steps.
func (d *Driver) decideExchange(readyAt env.Instant) *controlpb.Change {
	now, current, progress := d.Sessions.GetNow(), d.State.Topology, &d.exchange
	counts := d.countShards()
	if !progress.areLayoutsExchanged {
		if elapsed := now.Sub(readyAt); elapsed < minExchangeDelay || len(counts.outdatedNodes) > 0 && elapsed < maxExchangeDelay {
			return nil
		}
		if moves := planExchange(current); len(moves) > 0 {
			d.description = fmt.Sprintf("switchover: %d shards remain", len(moves))
			return &controlpb.Change{Layouts: controlpb.EncodeMoves(moves)}
		}
		progress.areLayoutsExchanged, progress.progressAt = true, now
	}
	if counts.unsettledCount != progress.unsettledCount || counts.upCount != progress.upCount {
		progress.unsettledCount, progress.upCount, progress.progressAt = counts.unsettledCount, counts.upCount, now
	}
	isReported, siteName := len(counts.outdatedNodes) == 0, current.SiteNames[current.PrimarySite]
	d.description = fmt.Sprintf("switchover: %d shards remain", max(counts.unsettledCount, len(current.Layouts)-counts.servingCount))
	switch {
	case isReported && d.isExchangeComplete(&counts):
		return d.endSwitchover("finished the switchover to " + siteName)
	case now.Sub(progress.progressAt) < stepTimeout:
	case isReported && counts.servingCount >= len(current.Layouts) && d.isSyncPrevented():
		return d.endSwitchover("finished the switchover to " + siteName + " without a majority of its storage nodes, so that sync can return")
	default:
		d.description += "; stalled, because " + counts.describeStall()
	}
	return nil
}

// isSyncPrevented reports whether the cluster stays in async only because the switchover runs: the node set of the new
// primary site must prepare sync-recover too, and has no majority.
func (d *Driver) isSyncPrevented() bool {
	sets, primarySite := d.State.Mode.Sets, d.State.Topology.PrimarySite
	return d.State.Mode.ActiveID.GetMode() == base.ModeAsync &&
		!sets[primarySite].HasMajority(d.Host.IsProcessUp) && sets[primarySite.GetOther()].HasMajority(d.Host.IsProcessUp)
}

// isExchangeComplete reports whether the new primary site serves every shard and has its majority. Only until the end of
// the switchover can a promotion replace a majority that is lost with the old site.
//
// The shards of a node that is down or removed cannot settle before its repair, and those of a slow node never do. It then
// suffices that every shard is protected, which includes that majority. Absent nodes of the old site can prevent
// protection but not the majority, so they delay the end only by settleTimeout.
func (d *Driver) isExchangeComplete(counts *shardCounts) bool {
	current := d.State.Topology
	var hasAbsentNode [base.SiteCount]bool
	for _, node := range current.Nodes {
		if node.Role == topology.RoleStorage && (node.State == topology.NodeRemoved || !d.Host.IsProcessUp(node.ID)) {
			hasAbsentNode[node.Site] = hasAbsentNode[node.Site] || d.State.IsAssigned(node.ID)
		}
	}
	shardCount, isStalled := len(current.Layouts), d.Sessions.GetNow().Sub(d.exchange.progressAt) >= settleTimeout
	isServed, isProtected := counts.servingCount >= shardCount, counts.protectedCount >= shardCount
	switch {
	case d.State.Mode.ActiveID.GetMode() == base.ModeAsync && !isStalled: // Both sites stay promotable while a fault is recent.
		return false
	case isServed && counts.unsettledCount == 0, isStalled && isProtected:
		return true
	case hasAbsentNode[current.PrimarySite]:
		return isServed && isProtected
	default:
		return isServed && hasAbsentNode[current.PrimarySite.GetOther()] && (isProtected || isStalled)
	}
}

// planExchange exchanges the sites in each layout that still leads in the old primary site.
func planExchange(current *topology.Topology) (moves []placement.Move) {
	for shard, layout := range current.Layouts {
		if node := current.FindNode(layout[topology.SlotLeader]); node != nil && node.Site != current.PrimarySite {
			moves = append(moves, placement.Move{Shard: base.ShardID(shard), Layout: placement.ExchangeSites(layout)})
		}
	}
	return moves
}
