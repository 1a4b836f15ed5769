package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/budget"
	"github.com/puvela/twinkv/internal/protocol/placement"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// replicaTable holds the partition's replicas and the lists of those that need work.
type replicaTable struct {
	// replicas is indexed by shard. An entry with isRemoved set is still being deleted.
	replicas []*replica
	// replicaCount counts the entries of replicas, and leaderCount those with a leadership.
	replicaCount int
	leaderCount  int
	// removedSerials keeps a stale leader from creating a removed replica again, without its votes.
	removedSerials map[base.ShardID]uint32
	// copying lists the log-only replicas that are copying their data.
	copying []*replica
	// thirdVoterHosts is nil until a shard needs it in the current topology.
	thirdVoterHosts *placement.ThirdVoterHosts

	// spareWatched is the array of the previous watch list.
	spareWatched []watchedReplica
	// countdowns is parallel to replicas. It has the ticks until a routine leader is watched, or zero.
	countdowns []uint8
	// slowRetries lists the replicas of scheduleSlowRetry, in the order of dueAt.
	slowRetries []slowRetry
	// stepQueue lists the leaders that wait for the budget of a step with a log-only member, oldest first.
	stepQueue []*replica
	// planVersion increases whenever an input of membership.PlanStep changes for all shards.
	planVersion uint32
	// isWatchAllDue makes the next tick visit every replica.
	isWatchAllDue bool
	// controlPacer and stepBudget hold the link bytes and the steps that are left for paced work in this tick.
	controlPacer budget.ControlPacer
	stepBudget   float64
	// statusCounts has the number of leaders with each shardStatus.
	statusCounts [statusCount]int
	// recoveredShards have the marker of the active state ID in both sites.
	recoveredShards []base.ShardID
	markerGate      markerGate
	linkBacklog     linkBacklog
	lags            []shardLag // Indexed by shard.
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
	for _, r := range p.replicas {
		if r != nil && !r.isRemoved && !yield(r) {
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
	r.epochs = p.snapshots.machine.MakeReplica(shard, &r.group)
	r.invalidateRounds()
	r.invalidateNeighbors()
	p.replicas[shard] = r
	return r
}

// routeMessage delivers message to its replica. A leader's message creates the replica if it is new.
func (p *Partition) routeMessage(shard base.ShardID, message *raft.Message) {
	r := p.findReplica(shard)
	if r != nil && r.group.GetID() == message.To {
		r.step(message)
		return
	}
	p.answerForAbsentReplica(shard, message)
	serial := message.To.GetSerial()
	if !message.Type.IsFromLeader() || message.To.GetStore() != p.identity.Store ||
		serial <= p.removedSerials[shard] || int(shard) >= len(p.topology.Layouts) {
		return
	}
	switch {
	case r != nil && r.hasConflict: // It may be the last copy of a committed entry.
	case r != nil && r.group.GetID().GetSerial() < serial:
		// A group adds a store again only after it has removed the store's earlier replica.
		p.removeReplica(r)
	case p.findReplicaIncludingRemoved(shard) == nil:
		r = p.addReplica(shard, message.To, raft.InitialState{HardState: raft.HardState{Term: message.Term}})
		r.SaveHardState(r.group.GetHardState())
		r.startComparison()
		r.step(message)
	}
}

// removeReplica deletes a replica that its group no longer contains.
func (p *Partition) removeReplica(r *replica) {
	invariants.Assert(p.findReplica(r.shard) == r, "the replica to remove is not in the table")
	r.group.StepDown()
	r.endLeadership(command.CodeNotLeader)
	p.catchUp.Cancel(r.shard)
	r.isRemoved = true
	r.invalidateNeighbors()
	r.invalidateRounds()
	p.removedSerials[r.shard] = r.group.GetID().GetSerial()
	p.log.SaveRemoval(r.shard, p.removedSerials[r.shard])
	p.log.CallAfterSync(func() {
		queue := r.getApplyQueue()
		queue.addUpdate(func(batch *kv.Batch) error { return batch.DeleteShard(r.shard) })
		queue.addBarrier(nil, func() {
			p.replicas[r.shard] = nil
			p.replicaCount--
		})
	})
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

// watch schedules visit for every tick until it returns false.
func (r *replica) watch() {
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
	p.isWatchAllDue = true
}

func (p *Partition) visitWatchedReplicas() {
	if !p.isServing {
		return
	}
	if p.isWatchAllDue {
		p.isWatchAllDue = false
		for r := range p.iterateReplicas {
			r.watch()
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
				r.watch()
			}
		},
	})
	p.controlPacer.AddWaitingLeaders(p.serial.waitingLeaderCount)
	p.serial.waitingLeaderCount = 0
	clear(due)
	p.spareWatched = due
	p.advanceMarkerGate()
	p.load.ObserveBlockedCount(p.countBlockedWrites())
}

// visit runs the replica's timers, and reports whether it needs a visit in the next tick.
func (r *replica) visit() bool {
	r.inquireAboutRemoval()
	if r.leadership != nil {
		hasTimers := r.visitLeader()
		if r.leadership != nil {
			r.updateRoutine(hasTimers)
		}
		return hasTimers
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

// inquireAboutRemoval periodically asks the nodes of a layout that omits the replica. A voter that was removed while it was
// absent campaigns in vain, and such a leader hears from no member again, so each role asks.
func (r *replica) inquireAboutRemoval() {
	if r.isAssigned() {
		return
	}
	r.scheduleSlowRetry()
	if r.partition.now < r.inquiryAt {
		return
	}
	r.inquiryAt = r.partition.now.Add(timing.InquiryInterval)
	for _, id := range r.getLayout() {
		if id != 0 {
			r.partition.sendRemovalItem(id, itemRemovalInquiry, r.shard, r.group.GetID())
		}
	}
}

// answerRemovalInquiry confirms a removal if a committed configuration proves it. Only a leader that has committed
// in its term answers: a forced configuration can restore a member that the configuration before it lacks.
func (p *Partition) answerRemovalInquiry(shard base.ShardID, id base.ReplicaID) {
	r := p.findReplica(shard)
	if r == nil || !r.group.HasCommittedInTerm() {
		return
	}
	if config := r.group.GetCommittedConfig(); config.NextSerial > id.GetSerial() && config.FindMember(id) == nil {
		p.sendRemovalItem(id.GetNode(), itemRemoved, shard, id)
	} else if config.NextSerial <= id.GetSerial() && !r.group.HasPendingConfig() {
		// The entry that added the replica was overwritten. Skipping its serial number makes the proof possible.
		_ = r.group.ProposeConfig(&raft.Config{Members: slices.Clone(config.Members), NextSerial: id.GetSerial() + 1})
		r.markDirty()
	}
}
