package moveplanner

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/controller/audit"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/controller/session"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/placement"
)

// Options are the parts of one term of leadership that a Planner uses.
type Options struct {
	State    *metadata.State
	Sessions *session.Table
	Audit    *audit.Recorder
}

// Planner paces replica moves.
type Planner struct {
	Options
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

// New returns the Planner of a new term.
func New(options Options) *Planner { return &Planner{Options: options} }

// GetDescription returns the progress of the moves for the status, or "".
func (p *Planner) GetDescription() string { return p.description }

// IsRepairing reports whether a repair or a drain is running.
func (p *Planner) IsRepairing() bool { return p.repair.isRunning() }

// GetFullDiskAction returns what the node id must do about its full disk.
func (p *Planner) GetFullDiskAction(id base.NodeID) placement.FullDiskAction {
	return p.withdrawals.GetAction(id)
}

type planInput struct {
	version uint64
	isSync  bool
	// isRepairing defers balancing, whose copies would compete with those of the repair.
	isRepairing bool
	isSwitching bool
}

func (p *Planner) updateProgress(now env.Instant, plan *placement.Plan) {
	switch {
	case plan.RepairCount > 0 || p.repair.isRunning():
		p.repair.setUnassignedCount(plan.RepairCount)
		p.repair.setRemainingCount(now, plan.RepairCount+plan.IncomingCount)
		if p.repair.isRunning() { // Otherwise the next plan, which may balance, replaces the description.
			p.description = p.repair.describeProgress(now)
		}
	case plan.IsBalancing:
		p.description = "rebalancing"
	default:
		p.description = ""
	}
}

// countUpNodes counts the storage nodes of site that are not removed, and those of them that are up. It omits a node that has
// been admitted, is down, and has left its node set after a repair.
func (p *Planner) countUpNodes(site base.SiteID) (upCount, count int) {
	set := p.State.Mode.Sets[site]
	for node, s := range p.Sessions.IterateStorageNodes {
		hasLeftSet := len(set.Nodes) > 0 && !set.Contains(node.ID) && p.State.FindRecord(node.ID).AdmissionCount > 0
		if node.Site == site && (!hasLeftSet || p.Sessions.IsUp(s)) {
			count++
			if p.Sessions.IsUp(s) {
				upCount++
			}
		}
	}
	return upCount, count
}

func (p *Planner) listPlacementNodes() []placement.Node {
	// While most of a site is silent, the cause is the link or the site, and no single node needs a repair.
	var isSiteDown [base.SiteCount]bool
	for site := range isSiteDown {
		upCount, count := p.countUpNodes(base.SiteID(site))
		isSiteDown[site] = 2*upCount < count
	}
	repairDelays := [base.SiteCount]time.Duration{p.getRepairDelay(0), p.getRepairDelay(1)}
	replicaSize := computeReplicaSize(p.Sessions)
	now := p.Sessions.GetNow()
	var nodes []placement.Node
	for index, node := range p.State.Topology.Nodes {
		if node.Role != topology.RoleStorage {
			continue
		}
		s, isRetired := p.Sessions.Get(node.ID), p.State.Stored.Nodes[index].Retired || node.State == topology.NodeRemoved
		if p.Sessions.IsUp(s) || isSiteDown[node.Site] {
			s.UpAt = now
		}
		load := s.Report.Load
		nodes = append(nodes, placement.Node{
			ID: node.ID, Site: node.Site, Rack: node.Rack, IsUp: p.Sessions.IsUp(s), IsRetired: isRetired, IsSlow: load.GetSlow(),
			IsLeaving:    node.State != topology.NodeActive || isRetired || now.Sub(s.UpAt) >= repairDelays[node.Site],
			IsImporting:  !isRetired && p.State.IsImportTarget(&node),
			CurrentCount: countCurrentReplicas(load),
		})
		setDiskSpace(&nodes[len(nodes)-1], load, replicaSize, len(p.State.Topology.Layouts))
	}
	return nodes
}

// listRepairedNodes omits the nodes of a site that has yet to receive its replicas after a promotion.
func (p *Planner) listRepairedNodes(nodes []placement.Node) (ids []base.NodeID) {
	hasReplicas := func(site base.SiteID) bool {
		return slices.ContainsFunc(nodes, func(node placement.Node) bool { return node.Site == site && node.IsUp && p.State.IsAssigned(node.ID) })
	}
	for _, node := range nodes {
		if !node.IsUp && node.IsLeaving && !p.State.IsAssigned(node.ID) && hasReplicas(node.Site) {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

// getRepairDelay returns how long a node of site is down before its replicas are rebuilt elsewhere.
func (p *Planner) getRepairDelay(site base.SiteID) time.Duration {
	delay, hasSingleSiteData := p.State.Settings.RepairAfter, p.State.Mode.ActiveID.GetMode() != base.ModeSync
	for node, s := range p.Sessions.IterateStorageNodes {
		// A leader in the other site that reaches no copy in this one.
		hasSingleSiteData = hasSingleSiteData || node.Site != site && p.Sessions.IsUp(s) && s.Report.Load.GetUnconfirmedCount() > 0
	}
	if site == p.State.Topology.PrimarySite && hasSingleSiteData {
		delay = min(delay, timing.SingleSiteRepairDelay)
	}
	return max(delay, 2*timing.ReportTimeout)
}

// DecideMoves returns the next layouts, or nil. readyAt is when the leader became ready. While isBlocked holds, it plans nothing.
func (p *Planner) DecideMoves(readyAt env.Instant, isBlocked func() bool) *controlpb.Change {
	current, now := p.State.Topology, p.Sessions.GetNow()
	if now.Sub(max(p.plannedAt, readyAt)) < timing.ReportInterval {
		return nil
	}
	p.plannedAt = now
	isSwitching := p.State.Stored.Roles.SwitchoverSite != nil
	if isBlocked() {
		return nil
	}
	if change := p.decideSecondaryReplicas(readyAt); change != nil {
		return change
	}
	nodes := p.listPlacementNodes()
	input := planInput{
		version: current.Version, isSync: p.State.Mode.ActiveID.GetMode() == base.ModeSync, isRepairing: p.repair.isRunning(),
		isSwitching: isSwitching,
	}
	servedByShard := p.Sessions.CollectServedShards()
	isServed := func(shard base.ShardID) bool { return servedByShard[shard] }
	p.withdrawals.Update(now, current.Layouts, nodes, isServed)
	if input == p.input && slices.Equal(nodes, p.nodes) && slices.Equal(servedByShard, p.servedByShard) && !p.repair.isConfirming() {
		return nil
	}
	p.input, p.nodes, p.servedByShard = input, nodes, servedByShard
	p.repairedNodes = p.listRepairedNodes(nodes)
	plan := placement.PlanMoves(current.Layouts, nodes, current.PrimarySite, input.isSync && !input.isRepairing && !isSwitching, isServed)
	p.updateProgress(now, &plan)
	if len(plan.Moves) == 0 {
		return nil
	}
	change := &controlpb.Change{Layouts: controlpb.EncodeMoves(plan.Moves)}
	if plan.RepairCount > 0 && !p.repair.isAudited {
		p.repair.isAudited = true
		p.Audit.AddEvent(change, controlpb.EventNode, "started to rebuild %d replicas on other nodes", plan.RepairCount)
	}
	return change
}

// decideSecondaryReplicas gives the shards of a promoted site their replicas in the site that has rejoined.
func (p *Planner) decideSecondaryReplicas(readyAt env.Instant) *controlpb.Change {
	current, now := p.State.Topology, p.Sessions.GetNow()
	upCount, count := p.countUpNodes(current.PrimarySite.GetOther())
	if p.State.Stored.Roles.AwaitingRejoin || 2*upCount < count || upCount < 2 {
		p.majorityAt = now
		return nil
	}
	if p.filledVersion == current.Version ||
		upCount < count && now.Sub(max(p.majorityAt, readyAt)) < timing.RejoinTimeout {
		return nil
	}
	nodes := slices.DeleteFunc(slices.Clone(current.Nodes), func(node topology.Node) bool {
		return node.Site != current.PrimarySite && !p.Sessions.IsUp(p.Sessions.Get(node.ID))
	})
	moves := placement.FillSecondary(current.Layouts, nodes, current.PrimarySite, int(p.State.Stored.ScatterWidth))
	if len(moves) == 0 {
		p.filledVersion = current.Version
		return nil
	}
	formerLayouts, _ := controlpb.UnpackLayouts(p.State.Stored.FormerLayouts) // Without them, more data is copied.
	placement.RestoreFormerNodes(moves, formerLayouts, placement.ListStorageNodes(nodes, current.PrimarySite.GetOther()))
	return p.Audit.AddEvent(&controlpb.Change{Layouts: controlpb.EncodeMoves(moves)}, controlpb.EventNode,
		"placed %d shards on %d nodes of site %s", len(moves), upCount, current.SiteNames[current.PrimarySite.GetOther()])
}

// IsRepairedNode reports whether a storage node is down, and the layouts have replaced it.
func (p *Planner) IsRepairedNode(id base.NodeID) bool {
	return slices.Contains(p.repairedNodes, id) && !p.Sessions.IsUp(p.Sessions.Get(id))
}
