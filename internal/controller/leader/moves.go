package leader

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/placement"
)

// movePlanner paces replica moves. It plans only when its input has changed, so an idle cluster scans no layouts.
type movePlanner struct {
	// plannedAt is the time of the last plan, which was made from input, nodes and servedByShard.
	plannedAt     env.Instant
	input         planInput
	nodes         []placement.Node
	servedByShard []bool
	// description is the progress of the moves for status.
	description string
	repair      repairProgress
	withdrawals placement.WithdrawalPolicy
	// repairedNodes are those of nodes that are down and leaving, and that no layout names.
	repairedNodes []base.NodeID
	// filledVersion is a topology version in which no shard lacked secondary nodes.
	filledVersion uint64
	// majorityAt is the last time that most of the secondary site had not joined.
	majorityAt env.Instant
}

type planInput struct {
	version uint64
	isSync  bool
	// isRepairing defers balancing, whose copies would compete with those of the repair.
	isRepairing bool
	isSwitching bool
}

func (m *movePlanner) updateProgress(now env.Instant, plan *placement.Plan) {
	switch {
	case plan.RepairCount > 0 || m.repair.isRunning():
		m.repair.setUnassignedCount(plan.RepairCount)
		m.repair.setRemainingCount(now, plan.RepairCount+plan.IncomingCount)
		if m.repair.isRunning() { // Otherwise the next plan, which may balance, replaces the description.
			m.description = m.repair.describeProgress(now)
		}
	case plan.IsBalancing:
		m.description = "rebalancing"
	default:
		m.description = ""
	}
}

// countUpNodes counts the storage nodes of site that are not removed, and those of them that are up. It omits a node that has
// been admitted, is down, and has left its node set after a repair.
func (l *Leader) countUpNodes(site base.SiteID) (upCount, count int) {
	set := l.state.Mode.Sets[site]
	for node, s := range l.sessions.IterateStorageNodes {
		hasLeftSet := len(set.Nodes) > 0 && !set.Contains(node.ID) && l.state.FindRecord(node.ID).AdmissionCount > 0
		if node.Site == site && (!hasLeftSet || l.sessions.IsUp(s)) {
			count++
			if l.sessions.IsUp(s) {
				upCount++
			}
		}
	}
	return upCount, count
}

func (l *Leader) listPlacementNodes() []placement.Node {
	// While most of a site is silent, the cause is the link or the site, and no single node needs a repair.
	var isSiteDown [base.SiteCount]bool
	for site := range isSiteDown {
		upCount, count := l.countUpNodes(base.SiteID(site))
		isSiteDown[site] = 2*upCount < count
	}
	repairDelays := [base.SiteCount]time.Duration{l.getRepairDelay(0), l.getRepairDelay(1)}
	replicaSize := computeReplicaSize(l.sessions)
	var nodes []placement.Node
	for index, node := range l.state.Topology.Nodes {
		if node.Role != topology.RoleStorage {
			continue
		}
		s, isRetired := l.sessions.Get(node.ID), l.state.Stored.Nodes[index].Retired || node.State == topology.NodeRemoved
		if l.sessions.IsUp(s) || isSiteDown[node.Site] {
			s.UpAt = l.now
		}
		load := s.Report.Load
		nodes = append(nodes, placement.Node{
			ID: node.ID, Site: node.Site, Rack: node.Rack, IsUp: l.sessions.IsUp(s), IsRetired: isRetired, IsSlow: load.GetSlow(),
			IsLeaving:    node.State != topology.NodeActive || isRetired || l.now.Sub(s.UpAt) >= repairDelays[node.Site],
			IsImporting:  !isRetired && l.isImportTarget(&node),
			CurrentCount: countCurrentReplicas(load),
		})
		setDiskSpace(&nodes[len(nodes)-1], load, replicaSize, len(l.state.Topology.Layouts))
	}
	return nodes
}

// listRepairedNodes omits the nodes of a site that has yet to receive its replicas after a promotion.
func (l *Leader) listRepairedNodes(nodes []placement.Node) (ids []base.NodeID) {
	hasReplicas := func(site base.SiteID) bool {
		return slices.ContainsFunc(nodes, func(node placement.Node) bool { return node.Site == site && node.IsUp && l.isAssigned(node.ID) })
	}
	for _, node := range nodes {
		if !node.IsUp && node.IsLeaving && !l.isAssigned(node.ID) && hasReplicas(node.Site) {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

// collectServedShards returns, for each shard, whether a node that is up serves it as its leader.
func (l *Leader) collectServedShards() []bool {
	servedByShard := make([]bool, len(l.state.Topology.Layouts))
	for _, s := range l.sessions.IterateStorageNodes {
		if l.sessions.IsUp(s) {
			for shard := range iterateConditions(s.Conditions, len(servedByShard)) {
				servedByShard[shard] = true
			}
		}
	}
	return servedByShard
}

// getRepairDelay returns how long a node of site is down before its replicas are rebuilt elsewhere.
func (l *Leader) getRepairDelay(site base.SiteID) time.Duration {
	delay, hasSingleSiteData := l.state.Settings.RepairAfter, l.state.Mode.ActiveID.GetMode() != base.ModeSync
	for node, s := range l.sessions.IterateStorageNodes {
		// A leader in the other site that reaches no copy in this one.
		hasSingleSiteData = hasSingleSiteData || node.Site != site && l.sessions.IsUp(s) && s.Report.Load.GetUnconfirmedCount() > 0
	}
	if site == l.state.Topology.PrimarySite && hasSingleSiteData {
		delay = min(delay, timing.SingleSiteRepairDelay)
	}
	return max(delay, 2*timing.ReportTimeout)
}

func (l *Leader) decideMoves() *controlpb.Change {
	m, current := &l.movePlanner, l.state.Topology
	if l.now.Sub(max(m.plannedAt, l.readyAt)) < timing.ReportInterval {
		return nil
	}
	m.plannedAt = l.now
	isSwitching := l.state.Stored.Roles.SwitchoverSite != nil
	if l.switchover.BlocksMoves() {
		return nil
	}
	if change := l.decideSecondaryReplicas(); change != nil {
		return change
	}
	nodes := l.listPlacementNodes()
	input := planInput{
		version: current.Version, isSync: l.state.Mode.ActiveID.GetMode() == base.ModeSync, isRepairing: m.repair.isRunning(),
		isSwitching: isSwitching,
	}
	servedByShard := l.collectServedShards()
	isServed := func(shard base.ShardID) bool { return servedByShard[shard] }
	m.withdrawals.Update(l.now, current.Layouts, nodes, isServed)
	if input == m.input && slices.Equal(nodes, m.nodes) && slices.Equal(servedByShard, m.servedByShard) && !m.repair.isConfirming() {
		return nil
	}
	m.input, m.nodes, m.servedByShard = input, nodes, servedByShard
	m.repairedNodes = l.listRepairedNodes(nodes)
	plan := placement.PlanMoves(current.Layouts, nodes, current.PrimarySite, input.isSync && !input.isRepairing && !isSwitching, isServed)
	m.updateProgress(l.now, &plan)
	if len(plan.Moves) == 0 {
		return nil
	}
	change := &controlpb.Change{Layouts: controlpb.EncodeMoves(plan.Moves)}
	if plan.RepairCount > 0 && !m.repair.isAudited {
		m.repair.isAudited = true
		l.audit.AddEvent(change, controlpb.EventNode, "started to rebuild %d replicas on other nodes", plan.RepairCount)
	}
	return change
}

// decideSecondaryReplicas gives the shards of a promoted site their replicas in the site that has rejoined.
func (l *Leader) decideSecondaryReplicas() *controlpb.Change {
	m, current := &l.movePlanner, l.state.Topology
	upCount, count := l.countUpNodes(current.PrimarySite.GetOther())
	if l.state.Stored.Roles.AwaitingRejoin || 2*upCount < count || upCount < 2 {
		m.majorityAt = l.now
		return nil
	}
	if m.filledVersion == current.Version ||
		upCount < count && l.now.Sub(max(m.majorityAt, l.readyAt)) < timing.RejoinTimeout {
		return nil
	}
	nodes := slices.DeleteFunc(slices.Clone(current.Nodes), func(node topology.Node) bool {
		return node.Site != current.PrimarySite && !l.sessions.IsUp(l.sessions.Get(node.ID))
	})
	moves := placement.FillSecondary(current.Layouts, nodes, current.PrimarySite, int(l.state.Stored.ScatterWidth))
	if len(moves) == 0 {
		m.filledVersion = current.Version
		return nil
	}
	formerLayouts, _ := controlpb.UnpackLayouts(l.state.Stored.FormerLayouts) // Without them, more data is copied.
	placement.RestoreFormerNodes(moves, formerLayouts, placement.ListStorageNodes(nodes, current.PrimarySite.GetOther()))
	return l.audit.AddEvent(&controlpb.Change{Layouts: controlpb.EncodeMoves(moves)}, controlpb.EventNode,
		"placed %d shards on %d nodes of site %s", len(moves), upCount, current.SiteNames[current.PrimarySite.GetOther()])
}
