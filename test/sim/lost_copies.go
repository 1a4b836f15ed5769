package sim

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// damageState spares two replicas of each shard, but both may be further behind than the retained log reaches. No
// intact copy of the current state then exists, and only an operator's salvage can end the damage.

// LacksIntactCopy reports whether no replica without damage can obtain the committed entries of shard. It examines
// the disks, and nothing that a node has concluded about them.
func (c *Cluster) LacksIntactCopy(shard base.ShardID) bool {
	var intactLast base.LogIndex
	var damaged, logOnly []*Process
	for _, p := range c.GetNodes() {
		group := p.GetGroup(shard)
		switch {
		case !p.IsRunning():
			return false
		case group == nil:
		case group.IsLogOnly():
			logOnly = append(logOnly, p)
		case p.GetShardState(shard).Fault != kv.FaultNone || p.HasUnreadableRecords(shard, "dr"):
			damaged = append(damaged, p)
		default:
			intactLast = max(intactLast, c.findLastCommittedIndex(shard, group))
		}
	}
	hasNextEntry := func(p *Process) bool {
		first := p.GetGroup(shard).GetFirstIndex()
		if archived := p.GetShardState(shard).ArchiveFirst; archived != 0 && !p.HasUnreadableRecords(shard, "a") {
			first = min(first, archived)
		}
		return first <= intactLast+1
	}
	logOnly = slices.DeleteFunc(logOnly, func(p *Process) bool { return p.GetGroup(shard).GetCommitIndex() <= intactLast })
	if slices.ContainsFunc(c.GetNodes(), func(p *Process) bool { return p.neededDroppedIndexes[shard] > intactLast }) {
		return false // The nodes have removed the copy themselves.
	}
	// Every entry has committed on two replicas, so the damage of one is no excuse.
	return len(damaged) > 1 && !slices.ContainsFunc(slices.Concat(damaged, logOnly), hasNextEntry)
}

// observeDroppedReplicas runs after every input of a storage node. It records the removal of an intact replica at a time when
// two other nodes had found damage in the shard. A removal before that is an ordinary move.
func (c *Cluster) observeDroppedReplicas(r *run) {
	p := r.process
	for shard := range base.ShardID(len(r.intactCommitIndexes)) {
		previous, group := r.intactCommitIndexes[shard], p.GetGroup(shard)
		if r.intactCommitIndexes[shard] = 0; group != nil && !slices.Contains(p.damagedShards, shard) {
			r.intactCommitIndexes[shard] = group.GetCommitIndex()
		}
		if group == nil && previous != 0 && len(c.SelectProcesses(func(other *Process) bool { return other.hasFoundDamage(shard) })) > 1 {
			p.neededDroppedIndexes[shard] = max(p.neededDroppedIndexes[shard], previous)
		}
	}
}

func (p *Process) hasFoundDamage(shard base.ShardID) bool {
	return p.GetGroup(shard) != nil && (p.GetShardState(shard).Fault != kv.FaultNone ||
		p.GetNode().CollectMeasurements().Storage.DamagedReplicaCount > 0 && p.HasUnreadableRecords(shard, "dr"))
}

// findLastCommittedIndex returns the last entry of group that any replica has committed. Later entries may be those of
// a deposed leader, which no committed entry can follow.
func (c *Cluster) findLastCommittedIndex(shard base.ShardID, group *raft.Group) base.LogIndex {
	committedTerms := c.getCommitRecord(shard, group.GetTerm()).terms
	for index := group.GetLastID().Index; index > group.GetCommitIndex(); index-- {
		if term, _ := group.GetEntryTerm(index); term == committedTerms[index] {
			return index
		}
	}
	return group.GetCommitIndex()
}

func (p *Process) GetShardState(shard base.ShardID) kv.ShardState {
	state, _ := p.GetNode().GetStore().GetShardState(shard)
	return state
}

// HasUnreadableRecords searches the given key kinds of package kv, without the node learning the result.
func (p *Process) HasUnreadableRecords(shard base.ShardID, kinds string) bool {
	return slices.ContainsFunc([]byte(kinds), func(kind byte) bool {
		keys, err := engine.FindUnreadableValues(p.Storage.State.GetEngine(), engine.KeyRange{
			Start: binary.BigEndian.AppendUint32([]byte{kind}, uint32(shard)),
			End:   binary.BigEndian.AppendUint32([]byte{kind}, uint32(shard)+1),
		})
		return err != nil || len(keys) > 0
	})
}

// ConvergeWithSalvage is Converge after the faults of ListFaults, which may leave a shard without an intact copy.
func (c *Cluster) ConvergeWithSalvage() {
	if c.Options.Seed%stateDamagePeriod == 0 && c.SalvageLostCopies() {
		c.RestartHistory()
	}
	c.Converge()
}

// SalvageLostCopies waits until the cluster has settled or a shard LacksIntactCopy. In the second case it follows the
// runbook. If it returns true, it has checked the history so far, and RestartHistory must precede Converge.
func (c *Cluster) SalvageLostCopies() (hasSalvaged bool) {
	c.sendFinalRequests()
	isCopyLost := false
	c.waitForRecovery(func() bool {
		for shard := range base.ShardID(c.Options.ShardCount) {
			isCopyLost = isCopyLost || c.LacksIntactCopy(shard)
		}
		return isCopyLost || c.IsSettled()
	})
	if !isCopyLost {
		return false
	}
	c.StopClients()
	c.RunFor(AttemptTimeout)
	c.CheckHistory(slices.Concat(c.Operations, c.deriveUnknownOutcomes()))
	if !c.RepairSite(0, 1) {
		return false
	}
	c.WaitUntilSettled()
	c.CheckSalvagedShards(c.findPrimarySite())
	c.CheckReplicas()
	return true
}

// deriveUnknownOutcomes returns a completed copy of each committed write that has no response. Its result follows
// from the order of the log, because a shard that cannot apply entries answers no retry.
func (c *Cluster) deriveUnknownOutcomes() (completed []*Operation) {
	var committed []*Attempt
	for _, operation := range c.Operations {
		for _, attempt := range operation.Attempts {
			if entry := attempt.Entry; entry.Index != 0 {
				record := c.getCommitRecord(operation.Shard, entry.Term)
				if entry.Index <= record.index && record.terms[entry.Index] == entry.Term {
					committed = append(committed, attempt)
				}
			}
		}
	}
	slices.SortStableFunc(committed, func(a, b *Attempt) int { return cmp.Compare(a.Entry.Index, b.Entry.Index) })
	models, isApplied := map[base.ShardID]shardModel{}, map[*Operation]bool{}
	for _, attempt := range committed {
		operation := attempt.Operation
		if isApplied[operation] {
			continue
		}
		isApplied[operation] = true
		version := base.ComputeVersion(attempt.Entry.Term, attempt.Entry.Index)
		result, next := models[operation.Shard].executeWrite(operation.Command, version)
		models[operation.Shard] = next
		if operation.IsOutcomeUnknown() {
			derived := *operation
			derived.Response, derived.EndedAt = &command.Response{Result: result}, c.now
			completed = append(completed, &derived)
		}
	}
	return completed
}
