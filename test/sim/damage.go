package sim

import (
	"slices"
	"strings"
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
	if slices.ContainsFunc(c.Processes, func(other *Process) bool { return other.IsDamaged && other.Spec.Role == p.Spec.Role }) {
		return c.Crash(p)
	}
	switch c.Random.IntN(12) {
	case 0:
		p.WipeDisk()
		c.scheduleWaivers(p)
	case 1:
		p.FlipDiskBit()
	case 2:
		c.discardProcess(p)
	case 3, 4:
		return c.startWithoutDisks(p)
	case 5:
		returnToOriginal := p.CloneDisk()
		p.Start()
		c.RunFor(c.DrawDuration(0, 3*time.Second))
		returnToOriginal()
	case 6:
		return c.startOnForeignDisk()
	case 7, 8, 9:
		return DrawItem(c, []func(*Process) func(){c.rollBackWithoutWitnesses, c.rollBackLastCommit})(p)
	default:
		backup := p.CopyDisk()
		c.RunFor(c.DrawDuration(0, 4*time.Second))
		DrawItem(c, []func(Backup){p.RestoreDisk, p.RestoreDiskWithoutReboot})(backup)
		c.scheduleWaiversIfEmpty(p, backup)
	}
	return p.Start
}

// rollBackWithoutWitnesses loses anything from one batch to seconds of writes. Some processes see none of them,
// and others lose power with the victim and stay down until the fault ends.
func (c *Cluster) rollBackWithoutWitnesses(p *Process) (end func()) {
	if p.Spec.Role != topology.RoleStorage {
		return c.Crash(p)
	}
	heal := c.Network.Block([]*Process{p}, slices.Concat(c.DrawSubset(), DrawItem(c, [][]*Process{nil, c.GetControllers()})))
	backup := p.CopyDisk()
	c.RunFor(c.DrawDuration(0, DrawItem(c, []time.Duration{20 * time.Millisecond, 300 * time.Millisecond, 6 * time.Second})))
	crashed := DrawItem(c, [][]*Process{c.Processes, c.DrawSubset(), c.DrawSubset()})
	for _, other := range crashed {
		c.Crash(other)
	}
	p.RestoreDisk(backup)
	c.scheduleWaiversIfEmpty(p, backup)
	c.RunFor(c.DrawDuration(0, 2*MaxRetransmissionTime))
	heal()
	for _, other := range slices.Concat(c.GetControllers(), c.DrawSubset(), []*Process{p}) {
		if other == p || slices.Contains(crashed, other) {
			other.Start()
		}
	}
	return MakeGroupStart(crashed)
}

// rollBackLastCommit lets a leader and one other voter commit alone. One of them then loses that, and the other
// stays down for some seconds.
func (c *Cluster) rollBackLastCommit(p *Process) (end func()) {
	shard := base.ShardID(c.Random.IntN(c.Options.ShardCount))
	leader := c.FindLeader(shard)
	if p.Spec.Role != topology.RoleStorage || leader == nil {
		return c.Crash(p)
	}
	slot := topology.SlotSecondaryVoter
	if !leader.GetGroup(shard).IsTwoSiteRuleActive() {
		slot = c.Random.IntN(topology.SlotSecondaryVoter)
	}
	pair := []*Process{leader, c.GetLayout(shard)[slot]}
	if pair[1] == nil {
		return c.Crash(p)
	}
	victimIndex := c.Random.IntN(len(pair))
	victim, holder := pair[victimIndex], pair[1-victimIndex]
	heal := c.Network.Block(pair, c.SelectProcesses(func(other *Process) bool { return !slices.Contains(pair, other) }))
	backup, commitCount := victim.CopyDisk(), c.Counts["commit"]
	c.StartAttempt(leader, c.NewPut(shard, 0), nil)
	c.RunUntil(time.Second, func() bool { return c.Counts["commit"] > commitCount })
	c.RunFor(c.DrawDuration(0, DrawItem(c, []time.Duration{0, 2 * time.Second})))
	c.Crash(holder)
	victim.RestoreDisk(backup)
	c.RunFor(c.DrawDuration(0, 2*MaxRetransmissionTime))
	heal()
	victim.Start()
	c.RunFor(c.DrawDuration(0, 8*time.Second))
	return holder.Start
}

// scheduleWaivers does the operator's part until the new disk of wiped is admitted: it trusts each rebooted node for
// which the status says that it waits for wiped. No other node is damaged meanwhile, so the waiver is true.
func (c *Cluster) scheduleWaivers(wiped *Process) {
	lostStore := wiped.Store
	c.Schedule(time.Second, func() {
		if wiped.Spec.Role != topology.RoleStorage || wiped.Store != lostStore {
			return
		}
		for _, raised := range c.GetSummary().GetAlarms() {
			if raised.Kind == "disk-unverified" && strings.Contains(raised.Detail, wiped.Spec.Name) {
				c.Counts["waiver"]++
				c.SubmitRequest(&twinkvv1.TrustDiskRequest{Name: raised.Node, ClusterName: ClusterName})
			}
		}
		c.scheduleWaivers(wiped)
	})
}

// scheduleWaiversIfEmpty treats the rollback to a directory that no process had opened as the wipe that it is.
func (c *Cluster) scheduleWaiversIfEmpty(restored *Process, backup Backup) {
	if backup.diskID == 0 {
		c.scheduleWaivers(restored)
	}
}

// startWithoutDisks runs p and up to two more processes of its role on empty directories for a while.
func (c *Cluster) startWithoutDisks(p *Process) (end func()) {
	if c.GetTopology() == nil { // Empty processes could create a second cluster.
		return c.Crash(p)
	}
	group := []*Process{p}
	for range c.Random.IntN(3) {
		group = append(group, DrawItem(c, c.SelectProcesses(func(other *Process) bool {
			return other.Spec.Role == p.Spec.Role && !slices.Contains(group, other)
		})))
	}
	var mounts []func()
	admittedCount := 0
	for _, member := range group {
		hadStore := member.Store != nil
		mount := member.UnmountDisk()
		mounts = append(mounts, func() {
			if member.Storage.IsAdmitted {
				admittedCount++
			}
			// Hiding several new stores that have become voters would be the loss of several disks.
			if !member.Storage.IsAdmitted || admittedCount == 1 {
				mount()
				if !hadStore && member.Store != nil { // The original is empty, so the mount wipes the only store.
					c.scheduleWaivers(member)
				}
			}
		})
	}
	MakeGroupStart(group)()
	c.RunFor(c.DrawDuration(0, 6*time.Second))
	for _, mount := range mounts {
		mount()
	}
	return MakeGroupStart(group)
}

func MakeGroupStart(group []*Process) func() {
	return func() {
		for _, p := range group {
			p.Start()
		}
	}
}

// discardProcess stops a process, and asks the controller to remove it or to retire its disk.
func (c *Cluster) discardProcess(p *Process) {
	p.damageDisk("removal or retirement", false)
	c.HasChangedNodes, c.hasDiscardedProcess = true, true
	c.RunFor(c.DrawDuration(0, 2*time.Second))
	if p.Spec.Role == topology.RoleStorage && c.DrawChance(0.5) {
		c.SubmitRequest(&twinkvv1.RetireNodesRequest{Names: []string{p.Spec.Name}, Reason: "simulated loss"})
	} else {
		c.SubmitRequest(&twinkvv1.RemoveNodeRequest{Name: p.Spec.Name})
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
		if p.IsDamaged && p.Store != nil && !p.Store.IsDamaged {
			p.IsDamaged = false
		}
	}
}

// recordWitnesses notes the peers that know of a batch of the process's store after lastSequence.
func (p *Process) recordWitnesses(lastSequence base.LogSequence) {
	store := p.Store
	store.witnessRuns, store.witnessDisks = map[*run]bool{}, map[*storeRecord]bool{}
	for _, other := range p.Cluster.GetNodes() {
		if other == p || other.Store == nil {
			continue
		}
		if other.Run != nil {
			store.witnessRuns[other.Run] = store.promises[other.Run] > lastSequence
		}
		saved := other.InspectDisk().Log.Witnesses[p.Spec.ID]
		store.witnessDisks[other.Store] = p.Cluster.stores[saved.Store] == store && saved.Sequence > lastSequence
		delete(other.Store.witnessDisks, store)
	}
}
