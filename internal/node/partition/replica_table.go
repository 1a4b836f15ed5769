package partition

import (
	"slices"
	"sync/atomic"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/node/markergate"
	"github.com/puvela/twinkv/internal/node/shardstatus"
	"github.com/puvela/twinkv/internal/protocol/detachment"
	"github.com/puvela/twinkv/internal/protocol/placement"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// replicaTable holds the partition's replicas and the lists of those that need work.
type replicaTable struct {
	// replicas is indexed by shard. An entry with isRemoved set is still being deleted.
	replicas []*replica
	// hostedShards are those with an entry in replicas.
	hostedShards shardSet
	// replicaCount counts the entries of replicas, and leaderCount those with a leadership.
	replicaCount int
	leaderCount  int
	// removedSerials keeps a stale leader from creating a removed replica again, without its votes.
	removedSerials map[base.ShardID]uint32
	// interruptedImport is set from Open to Start if the last process has left one.
	interruptedImport *importIntent
	// copying lists the log-only replicas that are copying their data.
	copying []*replica
	// thirdVoterHosts is nil until a shard needs it in the current topology.
	thirdVoterHosts *placement.ThirdVoterHosts

	// spareWatched is the array of the previous watch list.
	spareWatched []watchedReplica
	// countdowns is parallel to replicas. It has the ticks until a routine leader is watched, or zero.
	countdowns []uint8
	// mayHaveCountdown is unset only if all countdowns are zero. Stripes set it concurrently.
	mayHaveCountdown atomic.Bool
	// slowRetries lists the replicas of scheduleSlowRetry, in the order of dueAt.
	slowRetries []slowRetry
	// stepQueue lists the leaders that wait for the budget of a step with a log-only member, oldest first.
	stepQueue []*replica
	// planVersion increases whenever an input of membership.PlanStep changes for all shards.
	planVersion uint32
	// isWatchAllDue makes the next tick visit every replica.
	isWatchAllDue bool
	replans       replanPacer
	// control and stepBudget hold the link bytes and the steps that are left for paced work in this tick.
	control    controlTraffic
	stepBudget float64
	statuses   shardstatus.Table
	// recoveredShards have the marker of the active state ID in both sites.
	recoveredShards []base.ShardID
	markerGate      markergate.Gate
	linkBacklog     markergate.LinkBacklog
}

// findReplicaIncludingRemoved returns the replica of shard, even one that is being deleted, or nil.
func (p *Partition) findReplicaIncludingRemoved(shard base.ShardID) *replica {
	if int(shard) < len(p.replicas) {
		return p.replicas[shard]
	}
	return nil
}

// findReplica returns the replica of shard, or nil.
func (p *Partition) findReplica(shard base.ShardID) *replica {
	if r := p.findReplicaIncludingRemoved(shard); r != nil && !r.isRemoved {
		return r
	}
	return nil
}

// iterateReplicas yields the replicas in shard order.
func (p *Partition) iterateReplicas(yield func(*replica) bool) {
	for shard := range p.hostedShards.iterateShards {
		if r := p.replicas[shard]; r != nil && !r.isRemoved && !yield(r) {
			return
		}
	}
}

func (p *Partition) addReplica(shard base.ShardID, id base.ReplicaID, state raft.InitialState) *replica {
	if missing := int(shard) + 1 - len(p.replicas); missing > 0 {
		p.replicas = append(p.replicas, make([]*replica, missing)...)
		p.countdowns = append(p.countdowns, make([]uint8, missing)...)
	}
	if p.replicas[shard] == nil {
		p.replicaCount++
	}
	r := &replica{partition: p, shard: shard}
	r.group = *raft.NewGroup(id, r, state)
	r.epochs = p.epochs.MakeReplica(shard, &r.group)
	r.invalidateRounds()
	r.invalidateNeighbors()
	p.replicas[shard] = r
	p.hostedShards.addShard(shard)
	return r
}

// routeMessage delivers message to its replica. A leader's message creates the replica if it is new.
func (p *Partition) routeMessage(shard base.ShardID, message *raft.Message) {
	r := p.findReplica(shard)
	if r != nil && r.group.GetID() == message.To {
		if r.detached != nil && !r.isInstalling && r.detached.isRestoredBy(message) {
			r.reattachToGroup()
		}
		if r.detached == nil {
			r.step(message)
			return
		}
	}
	p.answerForAbsentReplica(shard, message)
	serial := message.To.GetSerial()
	if !message.Type.IsFromLeader() || message.To.GetStore() != p.identity.Store ||
		serial <= p.removedSerials[shard] || int(shard) >= len(p.topology.Layouts) {
		return
	}
	switch {
	case r != nil && r.group.GetID().GetSerial() < serial:
		// A group adds a store again only after it has removed the store's earlier replica.
		r.applyVerdict(detachment.VerdictDetached, message.Term)
		if r.detached != nil && !r.isRemoved {
			r.stepSuccessor(message)
		}
	case p.findReplicaIncludingRemoved(shard) == nil:
		r = p.addReplica(shard, message.To, raft.InitialState{HardState: raft.HardState{Term: message.Term}})
		r.SaveHardState(r.group.GetHardState())
		r.startComparison(false)
		r.step(message)
	}
}

// stopRaft ends the replica's leadership, its campaign and its catch-up.
func (r *replica) stopRaft() {
	r.group.StepDown()
	r.endLeadership(command.CodeNotLeader)
	r.partition.catchUp.Cancel(r.shard)
}

// saveRemoval logs the end of a replica that takes no part in Raft any more.
func (r *replica) saveRemoval() {
	p := r.partition
	invariants.Assert(p.findReplica(r.shard) == r, "the replica to remove is not in the table")
	r.isRemoved = true
	r.invalidateNeighbors()
	r.invalidateRounds()
	p.removedSerials[r.shard] = r.group.GetID().GetSerial()
	p.log.SaveRemoval(r.shard, p.removedSerials[r.shard])
}

// deleteReplica deletes a replica that its group no longer contains. One with data must be released; see package detachment.
func (p *Partition) deleteReplica(r *replica) {
	r.stopRaft()
	r.saveRemoval()
	p.log.CallAfterSync(func() {
		queue := r.getApplyQueue()
		queue.addUpdate(func(batch *kv.Batch) error { return batch.DeleteShard(r.shard) })
		queue.addBarrier(nil, func() {
			p.replicas[r.shard] = nil
			p.hostedShards.removeShard(r.shard)
			p.replicaCount--
		})
	})
}

// beginReplacement suspends a detached replica before an image replaces its applied state.
func (r *replica) beginReplacement() {
	r.partition.flushDirtyReplica(r.shard)
	r.group.Compact(r.group.GetAppliedMeta().Index) // A checkpoint would move these entries to the archive of the image.
	r.suspendForInstall(false)
}

// installReplica logs a new replica whose applied state is durable already, together with the entries that initialize appends
// and the removal of the shard's detached replica. A crash keeps all these records or none.
func (p *Partition) installReplica(shard base.ShardID, id base.ReplicaID, state raft.InitialState, initialize func(*raft.Group)) (r *replica) {
	p.log.SaveAtomically(func() {
		if predecessor := p.findReplica(shard); predecessor != nil {
			predecessor.saveRemoval()
		}
		r = p.addReplica(shard, id, state)
		r.SaveHardState(r.group.GetHardState())
		initialize(&r.group)
		p.log.SaveFlushedIndex(shard, state.Applied.Index)
	})
	r.markDirty()
	return r
}

// FlushReplicas turns the changes of all Raft groups into log records, outbox items and apply operations.
func (p *Partition) FlushReplicas() {
	for i := 0; i < len(p.serial.dirty); i++ { //nolint:intrange // flush can append to p.serial.dirty.
		r := p.serial.dirty[i]
		r.isDirty = false
		if !r.isRemoved {
			r.flush()
		}
	}
	p.serial.dirty = p.serial.dirty[:0]
}

// watchedReplica is an entry of the watch list. Its copy of the shard saves a cache miss.
type watchedReplica struct {
	*replica
	shard base.ShardID
}

// addToWatchList schedules visit for every tick until it returns false.
func (r *replica) addToWatchList() {
	if !r.isWatched {
		r.isWatched = true
		s := r.getStripe()
		s.watched = append(s.watched, watchedReplica{r, r.shard})
	}
}

// invalidatePlans makes the next tick visit every replica.
func (p *Partition) invalidatePlans() {
	p.assertSerial()
	p.planVersion++
	p.isWatchAllDue, p.replans.isRequested = true, false
}

func (p *Partition) visitWatchedReplicas() {
	if !p.isServing {
		return
	}
	if p.replans.takeRequest(p.now, p.replicaCount) {
		p.invalidatePlans()
	}
	if p.isWatchAllDue {
		p.isWatchAllDue = false
		for r := range p.iterateReplicas {
			r.addToWatchList()
		}
	}
	p.runSlowRetries()
	p.resumeQueuedSteps()
	p.advanceCountdowns(1)
	p.renewStepBudget()
	due := p.serial.watched
	p.serial.watched = p.spareWatched[:0]
	handleInputs(p, due, inputHandler[watchedReplica]{
		getShard:   func(watched *watchedReplica) base.ShardID { return watched.shard },
		isParallel: func(r *replica, watched *watchedReplica) bool { return r == watched.replica && r.canVisitInParallel() },
		handle: func(_ *Partition, r *watchedReplica) {
			r.isWatched = false
			if !r.isRemoved && r.visit() {
				r.addToWatchList()
			}
		},
	})
	p.control.waitingCount += p.serial.waitingLeaderCount
	p.serial.waitingLeaderCount = 0
	clear(due)
	p.spareWatched = due
	p.advanceMarkerGate()
	p.load.ObserveBlockedCount(p.countBlockedWrites() + p.transactions.coordinator.CountBlockedCalls())
}

// visit runs the replica's timers, and reports whether it needs a visit in the next tick.
func (r *replica) visit() bool {
	r.inquireAboutRemoval()
	if r.detached != nil {
		return false
	}
	if r.leadership != nil {
		hasTimers := r.visitLeader()
		if r.leadership == nil {
			return hasTimers
		}
		return r.updateRoutine(hasTimers)
	}
	isCampaigning := r.visitFollower()
	if r.visitLogOnly() {
		r.scheduleSlowRetry()
	}
	return isCampaigning
}

func (r *replica) getLayout() topology.Layout { return r.partition.topology.Layouts[r.shard] }

// isAssigned reports whether the shard's layout names this node.
func (p *Partition) isAssigned(shard base.ShardID) bool {
	return slices.Contains(p.topology.Layouts[shard][:], p.options.Self.ID)
}

func (r *replica) isAssigned() bool { return r.partition.isAssigned(r.shard) }
