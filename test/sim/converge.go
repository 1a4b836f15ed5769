package sim

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
)

const (
	// recoveryTimeout covers the longest delay before sync-recover.
	recoveryTimeout    = 7 * time.Minute
	convergenceTimeout = time.Minute
	PollInterval       = 100 * time.Millisecond
)

// PollUntil is WaitUntil for a condition that is too expensive to evaluate after every event.
func (c *Cluster) PollUntil(description string, timeout time.Duration, condition func() bool) {
	for deadline := c.now + timeout; !condition(); c.RunFor(PollInterval) {
		if c.now >= deadline {
			c.Failf("liveness: waited %s for %s", timeout, description)
		}
	}
}

// GetTopology returns the newest topology that a running storage node has, or nil.
func (c *Cluster) GetTopology() (newest *topology.Topology) {
	for _, p := range c.GetNodes() {
		if p.GetNode() == nil {
			continue
		}
		current := p.GetNode().GetTopology()
		if current != nil && (newest == nil || current.Generation > newest.Generation || current.Generation == newest.Generation && current.Version > newest.Version) {
			newest = current
		}
	}
	return newest
}

// GetLayout returns the processes that should hold shard, by slot.
func (c *Cluster) GetLayout(shard base.ShardID) (processes [topology.SlotCount]*Process) {
	for slot, id := range c.GetTopology().Layouts[shard] {
		if id != 0 {
			processes[slot] = c.GetProcess(id)
		}
	}
	return processes
}

// IsSettled reports whether status shows sync, and every shard has exactly the replicas, roles and leader
// of a complete layout.
func (c *Cluster) IsSettled() bool {
	summary := c.GetSummary()
	if summary.GetMode() != base.ModeSync.String() || base.StateID(summary.StateId) != c.GetStateID() || c.GetTopology() == nil {
		return false
	}
	for shard := range base.ShardID(c.Options.ShardCount) {
		if !c.isShardSettled(shard) {
			return false
		}
	}
	return !summary.SwitchoverRunning
}

func (c *Cluster) isShardSettled(shard base.ShardID) bool {
	layout, leader := c.GetLayout(shard), c.FindLeader(shard)
	if leader == nil || leader != layout[topology.SlotLeader] || slices.Contains(layout[:], nil) {
		return false
	}
	group := leader.GetGroup(shard)
	if !group.HasCommittedInTerm() || group.HasPendingConfig() || len(group.GetConfig().Members) != topology.SlotCount {
		return false
	}
	for _, p := range c.GetNodes() {
		slot, replica := slices.Index(layout[:], p), p.GetGroup(shard)
		if slot < 0 && (replica == nil || !p.GetNode().IsServing() || p.cannotLearnOfRemoval()) {
			continue
		}
		if slot < 0 || replica == nil {
			return false
		}
		member := group.GetConfig().FindMember(replica.GetID())
		progress, _ := group.GetProgress(replica.GetID())
		if member == nil || member.Voter != (slot != topology.SlotLearner) || progress.State != raft.ProgressReplicate || !p.GetNode().IsServing() {
			return false
		}
	}
	return true
}

// cannotLearnOfRemoval reports whether a running node was removed, and every controller has since changed its address.
func (p *Process) cannotLearnOfRemoval() bool {
	node := p.Cluster.GetTopology().FindNode(p.Spec.ID)
	isAddressKnown := func(controller *Process) bool {
		route, address := p.Run.peers[controller.Spec.ID], controller.Spec.Addresses.Peer
		return route.address == address || route.fileAddress == address
	}
	return node != nil && node.State == topology.NodeRemoved && !slices.ContainsFunc(p.Cluster.controllers, isAddressKnown)
}

// WaitUntilSettled waits for IsSettled.
func (c *Cluster) WaitUntilSettled() { c.waitForRecovery(c.IsSettled) }

func (c *Cluster) waitForRecovery(isFinished func() bool) {
	// Only the delay before sync-recover may be long.
	deadline := c.now + convergenceTimeout
	c.PollUntil("sync with every shard in its layout", recoveryTimeout, func() bool {
		if c.GetStateID().GetMode() == base.ModeAsync {
			deadline = c.now + convergenceTimeout
		}
		if c.now > deadline {
			c.Failf("liveness: not settled after %s outside async", convergenceTimeout)
		}
		return isFinished()
	})
}

// Converge expects that all faults have ended. It waits for sync, resolves unknown outcomes, writes and
// reads every shard, and verifies that all replicas are equal and that the history is linearizable.
func (c *Cluster) Converge() {
	c.sendFinalRequests()
	c.WaitUntilSettled()
	c.StopClients()
	c.RunFor(AttemptTimeout)
	c.ResolveOperations()
	for shard := range base.ShardID(c.Options.ShardCount) {
		c.RunOperations(time.Minute, c.NewScan(shard))
		c.RunOperations(time.Minute, c.NewPut(shard, 0))
	}
	c.CheckHistory(c.Operations)
	c.Bank.CheckConvergence()
	// An abandoned transfer keeps the files of its image until its session expires.
	c.PollUntil("the replacement of every damaged file", convergenceTimeout+timing.ImageSessionTimeout, func() bool {
		return !slices.ContainsFunc(c.GetNodes(), (*Process).servesFromDamagedFile)
	})
	c.waitForExpiry()
	c.CheckReplicas()
	c.PollUntil("every serving node to verify its disk", convergenceTimeout, func() bool {
		return !slices.ContainsFunc(c.GetNodes(), func(p *Process) bool {
			return p.GetNode() != nil && p.GetNode().IsServing() && !p.GetNode().IsDiskVerified() && !p.cannotLearnOfRemoval()
		})
	})
}

// CheckReplicas waits until every replica has applied its leader's whole log, and compares their checksums.
func (c *Cluster) CheckReplicas() {
	for shard := range base.ShardID(c.Options.ShardCount) {
		c.PollUntil("all replicas to apply the whole log", convergenceTimeout, func() bool {
			layout := c.GetLayout(shard)
			return c.isShardSettled(shard) && !slices.ContainsFunc(layout[:], func(p *Process) bool {
				state, _ := p.GetNode().GetStore().GetShardState(shard)
				return state.Applied.EntryID != layout[topology.SlotLeader].GetGroup(shard).GetLastID()
			})
		})
		layout := c.GetLayout(shard)
		for _, p := range layout[1:] {
			if expected, actual := layout[0].ComputeChecksum(shard), p.ComputeChecksum(shard); actual != expected {
				c.Failf("shard=%d has checksum=%+v on %s, but %+v on %s", shard, expected, layout[0], actual, p)
			}
		}
	}
}

func (p *Process) ComputeChecksum(shard base.ShardID) (checksum kv.Checksum) {
	image, err := p.GetNode().GetStore().OpenImage(shard)
	if err == nil {
		defer image.Close()
		checksum, err = image.ComputeChecksum()
	}
	if err != nil {
		p.Cluster.Failf("read shard=%d on %s: %v", shard, p, err)
	}
	return checksum
}
