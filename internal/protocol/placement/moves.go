package placement

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

const (
	// MaxIncomingCount paces moves: it bounds the replicas that a node is assigned and has not finished copying.
	MaxIncomingCount = 32
	// maxLeaderMoveCount bounds the leader changes of one plan.
	maxLeaderMoveCount = 64
	// visitStride is odd, because the two nodes of a pair lead alternate shards.
	visitStride = 61
)

// Node is the planner's view of a storage node.
type Node struct {
	ID   base.NodeID
	Site base.SiteID
	Rack string
	IsUp bool
	// IsSlow is set if it has declared itself slow. It then receives only the repairs that have no other destination.
	IsSlow bool
	// IsWithdrawn is set if it acts as a failed node because its disk is full.
	IsWithdrawn bool
	// IsLeaving is set if the node must hold no replica: it is draining, removed, retired or down for too long.
	IsLeaving bool
	// IsRetired is set if its shards were recovered by force, so that they can change without a majority.
	IsRetired bool
	// IsImporting is set if it is the target of an unfinished import. It then keeps its slots of the shards that are not served.
	IsImporting bool
	// CurrentCount is the number of its replicas that are not catching up.
	CurrentCount int
	// ReplicaLimit is the result of Disk.ComputeReplicaLimit, if the node has reported its disk space.
	HasReplicaLimit bool
	ReplicaLimit    int
}

// Plan is the next batch of moves.
type Plan struct {
	Moves []Move
	// RepairCount is the number of slots that are empty or on leaving nodes, before Moves.
	RepairCount int
	// IncomingCount is the number of replicas that running nodes are still copying, before Moves.
	IncomingCount int
	// IsBalancing is set if Moves evens out the load, or the pace defers such moves.
	IsBalancing bool
}

type plannedNode struct {
	Node
	replicaCount int
	leaderCount  int
	// outgoingCount is the number of replicas that this plan takes from the node.
	outgoingCount int
	// quota is the number of replicas that its disk should hold at most, and share the number that it should hold.
	quota, share float64
}

func (n *plannedNode) isBelow(limit float64) bool { return float64(n.replicaCount+1) <= limit }

func (n *plannedNode) getExcess() float64 { return float64(n.replicaCount) - n.share }

func (n *plannedNode) hasCapacity() bool {
	return n.replicaCount+n.outgoingCount-n.CurrentCount < MaxIncomingCount
}

func (n *plannedNode) acceptsRebalancing() bool {
	return !n.IsSlow && n.isBelow(n.getReplicaLimit()/fillTolerance)
}

// isUnevenPair reports whether source is above its share and target below, and either is off by more than 2%.
func isUnevenPair(source, target *plannedNode) bool {
	excess, deficit := source.getExcess(), -target.getExcess()
	return excess > 0 && deficit > 0 && (excess > max(2, source.share/50) || deficit > max(2, target.share/50))
}

type planner struct {
	layouts     []topology.Layout
	primarySite base.SiteID
	nodes       map[base.NodeID]*plannedNode
	staying     [base.SiteCount][]*plannedNode
	moved       []bool
	plan        Plan
	isServed    func(base.ShardID) bool
}

// PlanMoves returns moves that each replace one replica of a shard or change its leader. It fills empty
// slots and empties leaving nodes first. If nothing of that is left and balance is set, it separates racks
// and evens out replicas and leaders. nodes must include every node that layouts names. isServed reports whether a
// shard has a leader with a majority, which may consist of members that its layout omits.
func PlanMoves(layouts []topology.Layout, nodes []Node, primarySite base.SiteID, balance bool, isServed func(base.ShardID) bool) Plan {
	p := &planner{layouts: layouts, primarySite: primarySite, moved: make([]bool, len(layouts)), isServed: isServed}
	// An empty slot behaves like a slot on a leaving node.
	p.nodes = map[base.NodeID]*plannedNode{0: {Node: Node{IsLeaving: true}}}
	for _, node := range nodes {
		p.nodes[node.ID] = &plannedNode{Node: node}
		if !node.IsLeaving {
			p.staying[node.Site] = append(p.staying[node.Site], p.nodes[node.ID])
			balance = balance && node.IsUp
		}
	}
	for _, layout := range layouts {
		p.countLayout(layout, 1)
	}
	for _, siteNodes := range p.staying {
		assignQuotas(siteNodes, 2*len(layouts))
	}
	for _, node := range slices.Concat(p.staying[:]...) {
		if node.IsUp {
			// No move causes more than MaxIncomingCount, but a restart or an outage does.
			p.plan.IncomingCount += min(max(node.replicaCount-node.CurrentCount, 0), MaxIncomingCount)
		}
	}
	p.visitSlots(p.repairLostSite)
	p.visitSlots(p.repairSlot)
	if balance && p.plan.RepairCount == 0 {
		p.visitSlots(p.makeBalancer())
		if !p.plan.IsBalancing {
			p.balanceThroughChains()
		}
		if !p.plan.IsBalancing {
			p.balanceLeaders()
		}
	}
	return p.plan
}

func (p *planner) countLayout(layout topology.Layout, change int) {
	p.nodes[layout[topology.SlotLeader]].leaderCount += change
	for _, node := range layout {
		p.nodes[node].replicaCount += change
	}
}

func (p *planner) getSite(slot int) base.SiteID {
	if slot < topology.SlotSecondaryVoter {
		return p.primarySite
	}
	return p.primarySite.GetOther()
}

// visitSlots visits each slot of a site in which the shard has a replica. mate is the site's other slot.
//
// Consecutive shards have the same nodes, and a plan moves only the first shards that it visits. The stride spreads
// those over all sources.
func (p *planner) visitSlots(visit func(shard base.ShardID, slot int, holder, mate *plannedNode)) {
	for offset := range visitStride {
		for shard := offset; shard < len(p.layouts); shard += visitStride {
			layout := p.layouts[shard]
			for slot, node := range layout {
				if node != 0 || layout[slot^1] != 0 {
					visit(base.ShardID(shard), slot, p.nodes[node], p.nodes[layout[slot^1]])
				}
			}
		}
	}
}

func (p *planner) addMove(shard base.ShardID, layout topology.Layout) {
	p.countLayout(p.layouts[shard], -1)
	p.countLayout(layout, 1)
	p.moved[shard] = true
	p.plan.Moves = append(p.plan.Moves, Move{Shard: shard, Layout: layout})
}

func (p *planner) replaceNode(shard base.ShardID, slot int, target *plannedNode) {
	layout := p.layouts[shard]
	p.nodes[layout[slot]].outgoingCount++
	if slot == topology.SlotSecondaryVoter && layout[topology.SlotLearner] != 0 {
		// The learner has the data, and it is one peer for the leader instead of one for each target.
		layout[slot], slot = layout[topology.SlotLearner], topology.SlotLearner
	}
	layout[slot] = target.ID
	p.addMove(shard, layout)
}

// findTarget returns the node of site furthest below its share that is accepted and has capacity. It also reports
// whether any node is accepted.
func (p *planner) findTarget(site base.SiteID, accept func(*plannedNode) bool) (target *plannedNode, exists bool) {
	for _, node := range p.staying[site] {
		if node.IsUp && accept(node) {
			exists = true
			if node.hasCapacity() && (target == nil || node.getExcess() < target.getExcess()) {
				target = node
			}
		}
	}
	return target, exists
}

// findRepairTarget is findTarget, but returns a slow node only if every accepted node is slow.
func (p *planner) findRepairTarget(site base.SiteID, accept func(*plannedNode) bool) (target *plannedNode, exists bool) {
	target, exists = p.findTarget(site, func(node *plannedNode) bool { return !node.IsSlow && accept(node) })
	if exists {
		return target, true
	}
	return p.findTarget(site, accept)
}

// canChange reports whether a shard probably has the majority that a membership change needs. A move that
// cannot start would use its target's capacity indefinitely.
func (p *planner) canChange(shard base.ShardID) bool {
	if p.isServed(shard) {
		return true
	}
	layout, memberCount, upCount := p.layouts[shard], 0, 0
	for _, id := range layout {
		if node := p.nodes[id]; id != 0 && !node.IsRetired {
			memberCount++
			if node.IsUp {
				upCount++
			}
		}
	}
	isDown := func(id base.NodeID) bool { return !p.nodes[id].IsUp && !p.nodes[id].IsRetired }
	return upCount >= max(1, min(2, memberCount)) && (!isDown(layout[0]) || !isDown(layout[1]))
}

// repairLostSite precedes repairSlot. A shard that has lost both replicas of a site gets the first capacity there, because it needs
// the link until one is back.
func (p *planner) repairLostSite(shard base.ShardID, slot int, holder, mate *plannedNode) {
	if holder.IsLeaving && !holder.IsUp && mate.IsLeaving && !mate.IsUp {
		p.moveReplica(shard, slot, holder, mate)
	}
}

func (p *planner) repairSlot(shard base.ShardID, slot int, holder, mate *plannedNode) {
	if holder.IsLeaving {
		p.plan.RepairCount++
		p.moveReplica(shard, slot, holder, mate)
	}
}

// moveReplica replaces holder if the shard can change, and a target has capacity.
func (p *planner) moveReplica(shard base.ShardID, slot int, holder, mate *plannedNode) {
	if p.moved[shard] || !p.canChange(shard) || holder.IsImporting && !p.isServed(shard) {
		return
	}
	// A limit is an estimate, so a replica that fits nowhere is still assigned. The node itself stops a copy that would fill its disk.
	for _, accept := range [...]func(*plannedNode) bool{
		func(node *plannedNode) bool {
			return node.Rack != mate.Rack && node.isBelow(min(node.quota, node.getReplicaLimit()))
		},
		func(node *plannedNode) bool { return node.Rack != mate.Rack && node.isBelow(node.getReplicaLimit()) },
		func(node *plannedNode) bool { return node.isBelow(node.getReplicaLimit()) },
		func(node *plannedNode) bool { return node.Rack != mate.Rack },
		func(*plannedNode) bool { return true },
	} {
		target, exists := p.findRepairTarget(p.getSite(slot), func(node *plannedNode) bool { return node != mate && accept(node) })
		if target != nil {
			p.replaceNode(shard, slot, target)
		}
		if exists {
			return
		}
	}
}

// makeBalancer returns the visitor that separates racks, and moves replicas from nodes above their share to the nodes furthest
// below theirs while either is off by more than 2%. A slow node is no destination. A shard loses its second rack only if the
// replica does not fit there.
func (p *planner) makeBalancer() func(base.ShardID, int, *plannedNode, *plannedNode) {
	var maxDeficits [base.SiteCount]float64
	for site, nodes := range p.staying {
		assignShares(nodes)
		for _, node := range nodes {
			if !node.IsSlow {
				maxDeficits[site] = max(maxDeficits[site], -node.getExcess())
			}
		}
	}
	return func(shard base.ShardID, slot int, holder, mate *plannedNode) {
		site, excess, sharesRack := p.getSite(slot), holder.getExcess(), holder.Rack == mate.Rack
		if p.moved[shard] || excess <= 0 && !sharesRack {
			return
		}
		mayShareRack := sharesRack || float64(holder.replicaCount) > max(holder.quota, holder.getReplicaLimit())
		target, exists := p.findTarget(site, func(node *plannedNode) bool {
			if node == mate || !node.acceptsRebalancing() {
				return false
			}
			improves := isUnevenPair(holder, node) && -node.getExcess() >= maxDeficits[site]/4
			if node.Rack == mate.Rack {
				return improves && mayShareRack
			}
			return improves || sharesRack
		})
		p.plan.IsBalancing = p.plan.IsBalancing || exists
		if target != nil {
			p.replaceNode(shard, slot, target)
		}
	}
}

// balanceLeaders exchanges the roles within both pairs of a shard if its leader leads 5% more than its mate.
func (p *planner) balanceLeaders() {
	for shard, layout := range p.layouts {
		leader, mate := p.nodes[layout[topology.SlotLeader]], p.nodes[layout[topology.SlotPrimaryVoter]]
		if len(p.plan.Moves) < maxLeaderMoveCount && !slices.Contains(layout[:], 0) && leader.leaderCount-mate.leaderCount > max(2, leader.leaderCount/20) {
			p.addMove(base.ShardID(shard), topology.Layout{layout[1], layout[0], layout[3], layout[2]})
			p.plan.IsBalancing = true
		}
	}
}
