package placement

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
)

// No direct move exists if every mate of a node above its share is in the rack of the nodes below theirs. A chain of moves then
// passes through other nodes, each of which gets one replica and gives up another.

type replicaSlot struct {
	shard base.ShardID
	slot  int
}

// rackGroup has the replicas of one node whose mates are in mateRack.
type rackGroup struct {
	mateRack string
	replicas []replicaSlot
}

// chainMove moves the first replica of group to target.
type chainMove struct {
	target *plannedNode
	group  *rackGroup
}

// balanceThroughChains needs the shares of makeBalancer. Each chain lowers the sum of the squared deviations, so plans converge.
func (p *planner) balanceThroughChains() {
	var groups map[*plannedNode][]*rackGroup
	for _, nodes := range p.staying {
		for _, source := range nodes {
			for slices.ContainsFunc(nodes, func(target *plannedNode) bool { return isUnevenPair(source, target) }) {
				if groups == nil {
					groups = p.groupReplicas()
				}
				chain := p.findChain(source, groups)
				p.plan.IsBalancing = p.plan.IsBalancing || len(chain) > 0
				if len(chain) == 0 || slices.ContainsFunc(chain, func(move chainMove) bool { return !move.target.hasCapacity() }) {
					break
				}
				for _, move := range chain {
					if !p.skipMovedReplicas(move.group) { // Two moves of the chain needed the same shard.
						break
					}
					p.replaceNode(move.group.replicas[0].shard, move.group.replicas[0].slot, move.target)
				}
			}
		}
	}
}

func (p *planner) groupReplicas() map[*plannedNode][]*rackGroup {
	groups := map[*plannedNode][]*rackGroup{}
	p.visitSlots(func(shard base.ShardID, slot int, holder, mate *plannedNode) {
		index := slices.IndexFunc(groups[holder], func(group *rackGroup) bool { return group.mateRack == mate.Rack })
		if index < 0 {
			index, groups[holder] = len(groups[holder]), append(groups[holder], &rackGroup{mateRack: mate.Rack})
		}
		group := groups[holder][index]
		group.replicas = append(group.replicas, replicaSlot{shard, slot})
	})
	return groups
}

// skipMovedReplicas reports whether group has a replica whose shard this plan has not changed. That one is then its first.
func (p *planner) skipMovedReplicas(group *rackGroup) bool {
	for len(group.replicas) > 0 && p.moved[group.replicas[0].shard] {
		group.replicas = group.replicas[1:]
	}
	return len(group.replicas) > 0
}

// findChain returns a shortest chain from source to a node below its share, or nil.
func (p *planner) findChain(source *plannedNode, groups map[*plannedNode][]*rackGroup) []chainMove {
	chains := map[*plannedNode][]chainMove{source: nil}
	for queue := []*plannedNode{source}; len(queue) > 0; queue = queue[1:] {
		holder := queue[0]
		for _, target := range p.staying[source.Site] {
			if _, isVisited := chains[target]; isVisited || !target.acceptsRebalancing() {
				continue
			}
			index := slices.IndexFunc(groups[holder], func(group *rackGroup) bool { return group.mateRack != target.Rack && p.skipMovedReplicas(group) })
			if index < 0 {
				continue
			}
			chains[target] = append(slices.Clip(chains[holder]), chainMove{target, groups[holder][index]})
			if isUnevenPair(source, target) {
				return chains[target]
			}
			queue = append(queue, target)
		}
	}
	return nil
}
