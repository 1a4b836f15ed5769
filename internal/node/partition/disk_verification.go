package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// HasComparisons reports whether a restarted replica had not seen a leader commit at the last FinishComparisons.
func (p *Partition) HasComparisons() bool { return len(p.restarted) > 0 }

// HasComparisonWith reports whether such a replica may have a member on the node id. An unverified disk may have lost
// the addition of any node.
func (p *Partition) HasComparisonWith(id base.NodeID) bool {
	return slices.ContainsFunc(p.restarted, func(r *replica) bool { return !p.disk.IsVerified || r.group.GetConfig().FindNode(id) != nil })
}

// FinishComparisons ends the comparison of each restarted replica that has seen a leader commit, or is removed.
func (p *Partition) FinishComparisons() {
	p.restarted = slices.DeleteFunc(p.restarted, func(r *replica) bool {
		r.finishComparison()
		return r.isRemoved || r.comparison == nil
	})
	p.saveNewMembers()
}

// ListAbsentShards returns the shards whose layout names this node, and of which it has no replica.
func (p *Partition) ListAbsentShards() (shards []base.ShardID) {
	for shard := range base.ShardID(len(p.topology.Layouts)) {
		if p.findReplica(shard) == nil && p.isAssigned(shard) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// IsRefilled reports whether an absent shard has since received all committed entries, or has left this node.
func (p *Partition) IsRefilled(shard base.ShardID) bool {
	if r := p.findReplica(shard); r != nil {
		return r.hasSeenLeaderCommit()
	}
	return !p.isAssigned(shard)
}

// ListAwaitedNodes returns the unreachable nodes that keep restarted replicas from voting, and the number of those
// replicas. It must directly follow FinishComparisons.
func (p *Partition) ListAwaitedNodes() (nodes []base.NodeID, shardCount int) {
	for _, r := range p.restarted {
		if r.hasReachableLeader() || r.detached != nil {
			continue
		}
		awaited := r.comparison.ListUnreachableAwaited()
		shardCount += min(len(awaited), 1)
		for _, id := range awaited {
			if !slices.Contains(nodes, id) {
				nodes = append(nodes, id)
			}
		}
	}
	return nodes, shardCount
}

// AnswerSurvey adds to report which shards can do without the earlier disks of the surveyed nodes. startedAt is when
// this node learned of the survey.
func (p *Partition) AnswerSurvey(startedAt env.Instant, report *controlpb.DiskReport) {
	// A voter that stopped together with a surveyed node is still reachable for a moment, but echoes nothing new.
	isRemaining := func(id base.ReplicaID) bool {
		if id.GetStore() == p.identity.Store {
			return true
		}
		return p.isReachable(id.GetStore()) && p.findPeer(id.GetNode()).EchoedAt >= startedAt && !p.mayBeRetired(id.GetStore())
	}
	isInformed := func(id base.ReplicaID) bool {
		return id.GetStore() == p.identity.Store || isRemaining(id) && p.announcesSurvey(p.findPeer(id.GetNode()))
	}
	for r := range p.iterateReplicas {
		if r.leadership != nil {
			report.NeededNodes = r.appendLastCopyNodes(report.NeededNodes, startedAt, isRemaining)
		}
		switch {
		case r.leadership != nil && r.needsSurveyedSite(isRemaining):
			r.exposeBlockedCommit()
		case r.leadership != nil && !r.group.IsLogOnly() && r.group.HasQuorumAmong(isInformed):
			report.IndependentShards = append(report.IndependentShards, uint32(r.shard))
		case r.leadership != nil, !r.hasReachableLeader() && r.isAssigned():
			report.NeededNodes = r.appendSurveyedVoters(report.NeededNodes)
		}
	}
}

// needsSurveyedSite reports whether a shard with a surveyed member keeps a majority, but not the voter in each site
// that the two-site rule requires. Without the earlier disk it would commit nothing before the next async state.
func (r *replica) needsSurveyedSite(isRemaining func(base.ReplicaID) bool) bool {
	isSurveyed := func(m raft.Member) bool { return slices.Contains(r.partition.disk.SurveyedNodes, m.ID.GetNode()) }
	return slices.ContainsFunc(r.getMembers(), isSurveyed) &&
		r.group.HasQuorumAmong(isRemaining) && !r.group.CanCommitAmong(isRemaining) && !r.hasSuspendedSuccessor(isRemaining)
}

// hasSuspendedSuccessor reports whether a voter of the other site has a new disk, and only a suspension keeps a learner
// with every committed entry from replacing it. The retirement of the earlier disk lets that suspension end.
func (r *replica) hasSuspendedSuccessor(isRemaining func(base.ReplicaID) bool) bool {
	p, committed := r.partition, r.group.GetCommittedConfig()
	hasNewDisk := func(m raft.Member) bool {
		return m.Voter && m.Site != p.options.Self.Site && slices.Contains(p.disk.ReplacementNodes, m.ID.GetNode())
	}
	isSuccessor := func(m raft.Member) bool {
		progress, isMember := r.group.GetProgress(m.ID)
		isSuspended := m.Suspended || !r.group.GetConfig().IsPromotable(m.ID)
		return isMember && isSuspended && m.Site != p.options.Self.Site && !m.LogOnly && isRemaining(m.ID) && !r.isDamaged(m.ID) &&
			progress.Match >= r.group.GetCommitIndex()
	}
	return slices.ContainsFunc(committed.Members, hasNewDisk) && slices.ContainsFunc(committed.Members, isSuccessor)
}

// exposeBlockedCommit gives an idle leader an entry to wait for. Only a blocked shard makes the controllers start
// async, which ends the wait of a disk that is really new. A removal is refused instead, and must not end sync.
func (r *replica) exposeBlockedCommit() {
	hasNewDisk := func(m raft.Member) bool { return slices.Contains(r.partition.disk.ReplacementNodes, m.ID.GetNode()) }
	if !slices.ContainsFunc(r.getMembers(), hasNewDisk) {
		return
	}
	if r.group.GetLastID().Index == r.group.GetCommitIndex() && r.group.ProposeNoop() == nil {
		r.markDirty()
	}
}

// appendSurveyedVoters finds the voters that the controllers cannot see in the layout, as during a move.
func (r *replica) appendSurveyedVoters(nodes []uint32) []uint32 {
	for _, member := range r.getMembers() {
		id := member.ID.GetNode()
		if !member.IsLearner() && slices.Contains(r.partition.disk.SurveyedNodes, id) && !slices.Contains(nodes, uint32(id)) {
			nodes = append(nodes, uint32(id))
		}
	}
	return nodes
}
