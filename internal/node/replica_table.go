package node

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/budget"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// inquiryInterval is how often a replica that the layout omits asks whether it has been removed.
const inquiryInterval = 2 * time.Second

// replicaTable holds the node's replicas and the lists of those that need work.
type replicaTable struct {
	// replicas is indexed by shard. An entry with isRemoved set is still being deleted.
	replicas     []*replica
	replicaCount int
	leaderCount  int
	// removedSerials keeps a stale leader from creating a removed replica again, without its votes.
	removedSerials map[base.ShardID]uint32

	dirty        []*replica
	watched      []*replica
	spareWatched []*replica
	slowRetries  []slowRetry
	// planVersion increases whenever an input of membership.PlanStep changes for all shards.
	planVersion     uint32
	isWatchAllDue   bool
	controlPacer    budget.ControlPacer
	stepBudget      int
	statusCounts    [statusCount]int
	recoveredShards []base.ShardID
	lags            []shardLag // Indexed by shard.
}

// getReplicaSlot returns the replica of shard, even one that is being deleted, or nil.
func (n *Node) getReplicaSlot(shard base.ShardID) *replica {
	if int(shard) < len(n.replicas) {
		return n.replicas[shard]
	}
	return nil
}

// findReplica returns the replica of shard, or nil.
func (n *Node) findReplica(shard base.ShardID) *replica {
	if r := n.getReplicaSlot(shard); r != nil && !r.isRemoved {
		return r
	}
	return nil
}

// iterateReplicas yields the replicas in shard order.
func (n *Node) iterateReplicas(yield func(*replica) bool) {
	for _, r := range n.replicas {
		if r != nil && !r.isRemoved && !yield(r) {
			return
		}
	}
}

func (n *Node) addReplica(shard base.ShardID, id base.ReplicaID, state raft.InitialState) *replica {
	if missing := int(shard) + 1 - len(n.replicas); missing > 0 {
		n.replicas = append(n.replicas, make([]*replica, missing)...)
	}
	if n.replicas[shard] == nil {
		n.replicaCount++
	}
	r := &replica{node: n, shard: shard}
	r.group = *raft.NewGroup(id, r, state)
	n.replicas[shard] = r
	return r
}

// routeMessage delivers message to its replica. A leader's message creates the replica if it is new.
func (n *Node) routeMessage(shard base.ShardID, message *raft.Message) {
	r := n.findReplica(shard)
	if r != nil && r.group.GetID() == message.To {
		r.step(message)
		return
	}
	n.answerForAbsentReplica(shard, message)
	serial := message.To.GetSerial()
	if !message.Type.IsFromLeader() || message.To.GetStore() != n.identity.Store ||
		serial <= n.removedSerials[shard] || int(shard) >= len(n.topology.Layouts) {
		return
	}
	switch {
	case r != nil && r.group.GetID().GetSerial() < serial:
		// A group adds a store again only after it has removed the store's earlier replica.
		n.removeReplica(r)
	case n.getReplicaSlot(shard) == nil:
		r = n.addReplica(shard, message.To, raft.InitialState{})
		r.SaveHardState(r.group.GetHardState())
		r.step(message)
	}
}

// removeReplica deletes a replica that its group no longer contains.
func (n *Node) removeReplica(r *replica) {
	r.group.StepDown()
	r.endLeadership(command.CodeNotLeader)
	n.catchUp.Cancel(r.shard)
	r.isRemoved, n.arePeersStale = true, true
	n.removedSerials[r.shard] = r.group.GetID().GetSerial()
	batch := n.log.getBatch()
	batch.payload = appendRemovedRecord(batch.payload, r.shard, n.removedSerials[r.shard])
	n.afterSync(func() {
		queue := r.getApplyQueue()
		// Reads run at the end of their task, so the deletion must be in a later task.
		queue.addBarrier(nil, func() {
			queue.addUpdate(func(batch *kv.Batch) error { return batch.DeleteShard(r.shard) })
			queue.addBarrier(nil, func() {
				n.replicas[r.shard] = nil
				n.replicaCount--
			})
		})
	})
}

func (n *Node) flushDirtyReplicas() {
	for i := 0; i < len(n.dirty); i++ { //nolint:intrange // flush can append to n.dirty.
		r := n.dirty[i]
		if r.isDirty = false; !r.isRemoved {
			r.flush()
		}
	}
	n.dirty = n.dirty[:0]
}

// watch schedules visit for every tick until it returns false.
func (r *replica) watch() {
	if !r.isWatched {
		r.isWatched = true
		r.node.watched = append(r.node.watched, r)
	}
}

// invalidatePlans makes the next tick visit every replica.
func (n *Node) invalidatePlans() {
	n.planVersion++
	n.isWatchAllDue = true
}

func (n *Node) visitWatchedReplicas() {
	if !n.isServing {
		return
	}
	if n.isWatchAllDue {
		n.isWatchAllDue = false
		for r := range n.iterateReplicas {
			r.watch()
		}
	}
	n.runSlowRetries()
	n.renewStepBudget()
	due := n.watched
	n.watched = n.spareWatched[:0]
	handleInputs(n, due, func(r **replica) *replica { return *r }, func(r **replica) {
		if (*r).isWatched = false; !(*r).isRemoved && (*r).visit() {
			(*r).watch()
		}
	})
	clear(due)
	n.spareWatched = due
}

// visit runs the replica's timers, and reports whether it still has any.
func (r *replica) visit() bool {
	if r.leadership != nil {
		return r.visitLeader()
	}
	isCampaigning := r.visitFollower()
	layout := r.getLayout()
	if slices.Contains(layout[:], r.node.options.Self.ID) {
		return isCampaigning
	}
	// A voter that was removed while it was absent campaigns in vain, so it must ask too.
	if r.node.now >= r.inquiryAt {
		r.inquiryAt = r.node.now.Add(inquiryInterval)
		r.inquireAboutRemoval(layout)
	}
	return true
}

func (r *replica) getLayout() topology.Layout { return r.node.topology.Layouts[r.shard] }

func (r *replica) inquireAboutRemoval(layout topology.Layout) {
	for _, id := range layout {
		if id != 0 {
			r.node.sendRemovalItem(id, itemRemovalInquiry, r.shard, r.group.GetID())
		}
	}
}

// answerRemovalInquiry confirms a removal if a committed configuration proves it. Only a leader that has committed
// in its term answers: a forced configuration can restore a member that the configuration before it lacks.
func (n *Node) answerRemovalInquiry(shard base.ShardID, id base.ReplicaID) {
	r := n.findReplica(shard)
	if r == nil || !r.group.HasCommittedInTerm() {
		return
	}
	if config := r.group.GetCommittedConfig(); config.NextSerial > id.GetSerial() && config.FindMember(id) == nil {
		n.sendRemovalItem(id.GetNode(), itemRemoved, shard, id)
	} else if config.NextSerial <= id.GetSerial() && !r.group.HasPendingConfig() {
		// The entry that added the replica was overwritten. Skipping its serial number makes the proof possible.
		_ = r.group.ProposeConfig(&raft.Config{Members: slices.Clone(config.Members), NextSerial: id.GetSerial() + 1})
		r.markDirty()
	}
}
