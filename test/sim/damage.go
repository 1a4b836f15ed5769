package sim

import (
	"slices"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

// damageDisk destroys synced data. No shard survives arbitrary loss, so it affects one controller in a
// simulation, and one storage node at a time.
func damageDisk(c *Cluster) func() {
	c.forgetRepairedDamage()
	p := c.drawVictim()
	if slices.ContainsFunc(c.Processes, func(other *Process) bool { return other.isDamaged && other.Spec.Role == p.Spec.Role }) {
		return c.crash(p)
	}
	switch c.Random.IntN(6) {
	case 0:
		p.WipeDisk()
	case 1:
		p.FlipDiskBit()
	case 2:
		c.discardProcess(p)
	default:
		backup := p.CopyDisk()
		c.RunFor(c.DrawDuration(0, 4*time.Second))
		p.RestoreDisk(backup)
	}
	return p.Start
}

// discardProcess stops a process, and asks the controller to remove it or to retire its disk.
func (c *Cluster) discardProcess(p *Process) {
	p.damageDisk("removal or retirement", false)
	c.HasChangedNodes, c.hasDiscardedProcess = true, true
	c.RunFor(c.DrawDuration(0, 2*time.Second))
	if p.Spec.Role == topology.RoleStorage && c.DrawChance(0.5) {
		c.submitRequest(&twinkvv1.RetireNodesRequest{Names: []string{p.Spec.Name}, Reason: "simulated loss"})
	} else {
		c.submitRequest(&twinkvv1.RemoveNodeRequest{Name: p.Spec.Name})
	}
}

// forgetRepairedDamage counts a rebuilt storage node as intact once every shard has four current replicas.
func (c *Cluster) forgetRepairedDamage() {
	if c.hasDiscardedProcess || !c.IsSettled() {
		return
	}
	for shard := range base.ShardID(c.Options.ShardCount) {
		group := c.FindLeader(shard).GetGroup(shard)
		if group.GetRetainIndex() < group.GetCommitIndex() {
			return
		}
	}
	for _, p := range c.GetNodes() {
		if p.isDamaged && p.store != nil && !p.store.isDamaged {
			p.isDamaged = false
		}
	}
}

// recordWitnesses notes the peers that know of a batch of the process's store after lastSequence.
func (p *Process) recordWitnesses(lastSequence base.LogSequence) {
	store := p.store
	store.witnessRuns, store.witnessDisks = map[*run]bool{}, map[*storeRecord]bool{}
	for _, other := range p.cluster.GetNodes() {
		if other == p || other.store == nil {
			continue
		}
		if other.run != nil {
			store.witnessRuns[other.run] = store.promises[other.run] > lastSequence
		}
		saved := other.InspectDisk().Log.Witnesses[p.Spec.ID]
		store.witnessDisks[other.store] = p.cluster.stores[saved.Store] == store && saved.Sequence > lastSequence
		delete(other.store.witnessDisks, store)
	}
}
