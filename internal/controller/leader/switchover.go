package leader

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/placement"
)

// A switchover is a sequence of ordinary changes, and a new leader derives the next one from the state:
//
//  1. The primary site gets a node set too. From then on both sites hold leases and prepare states, so
//     either one can be promoted with a truthful verdict. Leaving sync in this step cancels the switchover.
//  2. The primary site changes, and the controllers' voters and leader follow.
//  3. The layouts are exchanged in batches. The two-site commit rule is symmetric, so the mode stays sync.
//  4. Once every shard has settled, the new primary site's node set is dropped.

const (
	// switchoverBatchPerNode is the number of shards per storage node that are exchanged at a time.
	switchoverBatchPerNode = 64
	// switchoverBatchTimeout keeps shards that cannot settle from delaying the others.
	switchoverBatchTimeout = 2 * time.Second
)

func (l *Leader) startSwitchover(siteName string) (*controlpb.Change, string, error) {
	current, roles := l.state.Topology, proto.CloneOf(l.state.Stored.Roles)
	target := current.PrimarySite.GetOther()
	switch {
	case siteName != current.SiteNames[0] && siteName != current.SiteNames[1]:
		return nil, "", status.Errorf(codes.InvalidArgument, "site=%q: expected %s or %s",
			siteName, current.SiteNames[0], current.SiteNames[1])
	case roles.SwitchoverSite != nil && current.SiteNames[*roles.SwitchoverSite] == siteName:
		return nil, "the switchover to " + siteName + " is running", nil
	case roles.SwitchoverSite != nil:
		return nil, "", status.Error(codes.FailedPrecondition, "a switchover in the other direction is running")
	case siteName != current.SiteNames[target]:
		return nil, siteName + " is already the primary site", nil
	}
	if blocker, _ := controlpb.FindSwitchoverBlocker(l.buildStatus()); blocker != "" {
		return nil, "", status.Error(codes.FailedPrecondition, controlpb.SwitchoverRefusalPrefix+blocker)
	}
	roles.SwitchoverSite = proto.Uint32(uint32(target))
	return &controlpb.Change{Roles: roles}, "started the switchover to " + siteName, nil
}

func (l *Leader) decideSwitchover() *controlpb.Change {
	current := l.state.Topology
	if l.state.Stored.Roles.SwitchoverSite == nil {
		return nil
	}
	roles := proto.CloneOf(l.state.Stored.Roles)
	if roles.PrimarySite != *roles.SwitchoverSite {
		if l.state.Mode.ActiveID.GetMode() != base.ModeSync {
			roles.SwitchoverSite, l.movePlanner.description = nil, ""
			return l.addEvent(&controlpb.Change{Roles: roles}, controlpb.EventOperator,
				"canceled the switchover, because the cluster left sync")
		}
		l.movePlanner.description = "switchover: giving leases to both sites"
		// Without leases, a promotion of the present primary site could not prove that the mode stayed sync.
		hasLease := func(id base.NodeID) bool { return l.getSession(id).report.HasLease }
		if !l.modeMachine.AreSetsSettled(l.makeModeInput()) ||
			!l.state.Mode.Sets[current.PrimarySite].HasMajority(hasLease) {
			return nil
		}
		roles.PrimarySite = *roles.SwitchoverSite
		return &controlpb.Change{Roles: roles}
	}
	if !l.group.AreVotersSettled() {
		l.movePlanner.description = "switchover: moving the controller's voters"
		return nil
	}
	nodeCount, unsettledCount, isReported := 0, 0, true
	for _, s := range l.iterateStorageNodes {
		nodeCount++
		if l.isUp(s) {
			unsettledCount += int(s.report.Load.GetUnsettledCount())
			if s.report.TopologyVersion != current.Version {
				isReported = false
			}
		}
	}
	batchSize := nodeCount * switchoverBatchPerNode
	elapsed := l.now.Sub(max(l.movePlanner.plannedAt, l.readyAt))
	if elapsed < 2*timing.TickInterval ||
		(!isReported || unsettledCount > batchSize/4) && elapsed < switchoverBatchTimeout {
		return nil
	}
	moves, remainingCount := planExchange(current, batchSize)
	l.movePlanner.description = fmt.Sprintf("switchover: %d shards remain", remainingCount+unsettledCount)
	l.movePlanner.plannedAt = l.now
	if len(moves) > 0 {
		return &controlpb.Change{Layouts: encodeMoves(moves)}
	}
	if !isReported || !l.isExchangeComplete(unsettledCount) {
		return nil
	}
	roles.SwitchoverSite, l.movePlanner.description = nil, ""
	return l.addEvent(&controlpb.Change{Roles: roles}, controlpb.EventOperator, "finished the switchover to %s",
		current.SiteNames[current.PrimarySite])
}

// isExchangeComplete reports whether every shard is served from the new primary site. The shards of a node
// that is down or removed cannot settle, and no repair starts before the switchover ends. So unsettledCount matters
// only if every node is up.
func (l *Leader) isExchangeComplete(unsettledCount int) bool {
	awaitsRepair := func(node topology.Node) bool { return node.State == topology.NodeRemoved && l.isAssigned(node.ID) }
	servingCount, isEveryNodeUp := 0, !slices.ContainsFunc(l.state.Topology.Nodes, awaitsRepair)
	for node, s := range l.iterateStorageNodes {
		if !l.isUp(s) {
			isEveryNodeUp = false
		} else if node.Site == l.state.Topology.PrimarySite {
			servingCount += int(s.report.Load.GetServingCount())
		}
	}
	return servingCount >= len(l.state.Topology.Layouts) && (unsettledCount == 0 || !isEveryNodeUp)
}

// planExchange exchanges the sites in about batchSize layouts that still lead in the old primary site. It
// takes them at equal intervals, so that every node has a share.
func planExchange(current *topology.Topology, batchSize int) (moves []placement.Move, remainingCount int) {
	var remaining []base.ShardID
	for shard, layout := range current.Layouts {
		if node := current.FindNode(layout[topology.SlotLeader]); node != nil && node.Site != current.PrimarySite {
			remaining = append(remaining, base.ShardID(shard))
		}
	}
	// Leaders alternate within a copyset, so the stride is odd.
	for index := 0; index < len(remaining); index += len(remaining)/batchSize | 1 {
		moves = append(moves, placement.Move{Shard: remaining[index],
			Layout: placement.ExchangeSites(current.Layouts[remaining[index]])})
	}
	return moves, len(remaining)
}
