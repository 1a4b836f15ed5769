package partition

import (
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/node/shardstatus"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// isProtected reports whether the shard can lose any one node, or the secondary site.
func (r *replica) isProtected() bool {
	return r.hasRedundantVoters() && r.group.HasConnectedSuccessor(func(successor, voter raft.Member) bool {
		return r.isRecentlyCurrent(voter.ID) && r.partition.areFollowersConnected(successor, voter)
	})
}

// hasRedundantVoters reports whether the current voters are a quorum without any one of them, and without the secondary
// site. The learner is no substitute, because its promotion needs a quorum.
func (r *replica) hasRedundantVoters() bool {
	return r.group.HasRedundantQuorum(r.isRecentlyCurrent) && r.hasQuorumInPrimarySite()
}

// hasQuorumInPrimarySite refers to the primary site of the layout, which a switchover exchanges shard by shard.
func (r *replica) hasQuorumInPrimarySite() bool {
	intendedLeader := r.partition.topology.FindNode(r.getLayout()[topology.SlotLeader])
	return intendedLeader == nil || r.group.HasQuorumAmong(func(id base.ReplicaID) bool {
		return r.group.GetConfig().FindMember(id).Site == intendedLeader.Site && r.isRecentlyCurrent(id)
	})
}

// areFollowersConnected presumes a connection within a site before version.V6, when a heartbeat may list no peer of that site.
func (p *Partition) areFollowersConnected(a, b raft.Member) bool {
	isSteadyAt := func(observer, subject raft.Member) bool {
		remote := p.findPeer(observer.ID.GetNode())
		return remote != nil && slices.Contains(remote.SteadyPeers, subject.ID.GetNode())
	}
	isPresumed := a.Site == b.Site && p.topology.ClusterVersion < version.V6
	return a.ID == b.ID || isPresumed || isSteadyAt(a, b) || isSteadyAt(b, a)
}

func (r *replica) isUnderReplicated() bool {
	return slices.ContainsFunc(r.getMembers(), func(member raft.Member) bool { return !r.isRecentlyCurrent(member.ID) || r.isDamaged(member.ID) })
}

// isKnownCurrent excludes a member that has not answered yet, which a new leader presumes to be current, and one
// that has stopped acknowledging although its node is reachable.
func (r *replica) isKnownCurrent(id base.ReplicaID) bool {
	progress, _ := r.group.GetProgress(id)
	return progress.Match > 0 && !progress.IsStalled() && r.isCurrent(id)
}

// isRecentlyCurrent also accepts a replicating member that lacks only the entries of the last moment.
func (r *replica) isRecentlyCurrent(id base.ReplicaID) bool {
	if r.isKnownCurrent(id) {
		return true
	}
	progress, _ := r.group.GetProgress(id)
	return progress.Match > 0 && !progress.IsStalled() && progress.State == raft.ProgressReplicate &&
		progress.Match+maxCurrentLag >= r.leadership.commitSampler.earlierIndex && r.IsReachable(id)
}

// reachesRemoteMember reports whether the leader reaches a voter or learner with data in the other site.
func (r *replica) reachesRemoteMember() bool {
	return slices.ContainsFunc(r.getMembers(), func(member raft.Member) bool {
		return !member.LogOnly && member.Site != r.partition.options.Self.Site && r.IsReachable(member.ID)
	})
}

// isDamaged reports whether the member id is known to have unreadable data. It still votes, but is no copy of the shard.
func (r *replica) isDamaged(id base.ReplicaID) bool {
	return r.partition.repair.IsDamagedOn(id.GetNode(), r.shard)
}

// hasIntactMember reports whether test holds for a member in site that has data and no known damage.
func (r *replica) hasIntactMember(site base.SiteID, test func(base.ReplicaID) bool) bool {
	return slices.ContainsFunc(r.getMembers(), func(member raft.Member) bool {
		return member.Site == site && !member.LogOnly && !r.isDamaged(member.ID) && (member.ID == r.group.GetID() || test(member.ID))
	})
}

// reachesCopyInEachSite reports whether each site has a reachable member with intact data, however far behind.
func (r *replica) reachesCopyInEachSite() bool {
	return r.hasIntactMember(0, r.IsReachable) && r.hasIntactMember(1, r.IsReachable)
}

// ListShardConditions groups the shards that the partition leads and serves by their condition.
func (p *Partition) ListShardConditions() (groups []*controlpb.ConditionGroup) {
	shardsByCondition := make([][]base.ShardID, len(twinkvv1.ShardCondition_name))
	for r := range p.iterateReplicas {
		if r.leadership != nil && r.leadership.status.Has(shardstatus.Serving) {
			condition := r.leadership.status.GetCondition()
			shardsByCondition[condition] = append(shardsByCondition[condition], r.shard)
		}
	}
	for condition, shards := range shardsByCondition {
		if len(shards) > 0 {
			groups = append(groups, &controlpb.ConditionGroup{
				Condition: twinkvv1.ShardCondition(condition), Shards: controlpb.ConvertIDs[uint32](shards),
			})
		}
	}
	return groups
}
