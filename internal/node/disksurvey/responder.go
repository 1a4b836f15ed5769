package disksurvey

import (
	"cmp"
	"slices"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/node/logcomparison"
	"github.com/puvela/twinkv/internal/protocol/detachment"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/raftlog"
)

// Host is the partition of a Responder.
type Host interface {
	GetIdentity() *raftlog.Identity
	GetTopology() *topology.Topology
	// IterateReplicas yields the replicas in shard order.
	IterateReplicas(yield func(Replica) bool)
	// HasEchoedSince reports whether another store is reachable, and has echoed a heartbeat that was sent at or after since.
	HasEchoedSince(store base.StoreID, since env.Instant) bool
	// MayBeRetired reports whether the controllers have told this node that store is gone or surveyed.
	MayBeRetired(store base.StoreID) bool
	// AnnouncesRetirement reports whether the heartbeats of the reachable node peer list store as retiring.
	AnnouncesRetirement(peer base.NodeID, store base.StoreID) bool
}

// Replica is the node's member of one shard.
type Replica interface {
	GetShard() base.ShardID
	GetGroup() *raft.Group
	IsLeader() bool
	HasReachableLeader() bool
	// IsAssigned reports whether the shard's layout names this node.
	IsAssigned() bool
	IsMemberDamaged(id base.ReplicaID) bool
	// ListCopies returns a leader's members that satisfy isPresent, have intact data, and cannot be retired.
	ListCopies(isPresent func(base.ReplicaID) bool) []detachment.Copy
	// MarkDirty must follow a change of the group.
	MarkDirty()
}

// Responder answers the surveys on one node.
type Responder struct {
	host Host
	site base.SiteID
	disk *logcomparison.DiskVerification
	// commitIndexes has the commit index of each led shard at the first answer to the survey that began at startedAt. The surveyed
	// nodes are down, so no later entry has committed with them, and a member that replicates a busy shard reaches that index.
	commitIndexes map[base.ShardID]base.LogIndex
	startedAt     env.Instant
}

// NewResponder returns the Responder of a node in site. Its owner keeps disk current.
func NewResponder(host Host, site base.SiteID, disk *logcomparison.DiskVerification) *Responder {
	return &Responder{host: host, site: site, disk: disk, commitIndexes: map[base.ShardID]base.LogIndex{}}
}

// AnswerSurvey adds to report which shards can do without the earlier disks of the surveyed nodes. startedAt is when
// this node learned of the survey.
func (s *Responder) AnswerSurvey(startedAt env.Instant, report *controlpb.DiskReport) {
	if s.startedAt != startedAt {
		s.startedAt, s.commitIndexes = startedAt, map[base.ShardID]base.LogIndex{}
	}
	for r := range s.host.IterateReplicas {
		if r.IsLeader() {
			report.NeededNodes = s.appendLastCopyNodes(r, report.NeededNodes)
		}
		switch {
		case r.IsLeader() && s.needsSurveyedSite(r):
			s.exposeBlockedCommit(r)
		case r.IsLeader() && !r.GetGroup().IsLogOnly() && r.GetGroup().HasQuorumAmong(s.isInformed):
			report.IndependentShards = append(report.IndependentShards, uint32(r.GetShard()))
		case r.IsLeader(), !r.HasReachableLeader() && r.IsAssigned():
			report.NeededNodes = s.appendSurveyedVoters(r, report.NeededNodes)
		}
	}
}

// isRemaining excludes a voter that stopped together with a surveyed node. That is still reachable for a moment, but
// echoes nothing new.
func (s *Responder) isRemaining(id base.ReplicaID) bool {
	store := id.GetStore()
	return store == s.host.GetIdentity().Store || s.host.HasEchoedSince(store, s.startedAt) && !s.host.MayBeRetired(store)
}

// isInformed reports whether the member id remains, and is this node or lists all surveyed nodes in its heartbeats.
func (s *Responder) isInformed(id base.ReplicaID) bool {
	isUnannounced := func(surveyed base.NodeID) bool {
		node := s.host.GetTopology().FindNode(surveyed)
		return node == nil || !s.host.AnnouncesRetirement(id.GetNode(), node.GetStore())
	}
	return id.GetStore() == s.host.GetIdentity().Store || s.isRemaining(id) && !slices.ContainsFunc(s.disk.SurveyedNodes, isUnannounced)
}

// needsSurveyedSite reports whether a shard with a surveyed member keeps a majority, but not the voter in each site
// that the two-site rule requires. Without the earlier disk it would commit nothing before the next async state.
func (s *Responder) needsSurveyedSite(r Replica) bool {
	isSurveyed := func(m raft.Member) bool { return slices.Contains(s.disk.SurveyedNodes, m.ID.GetNode()) }
	return slices.ContainsFunc(r.GetGroup().GetConfig().Members, isSurveyed) &&
		r.GetGroup().HasQuorumAmong(s.isRemaining) && !r.GetGroup().CanCommitAmong(s.isRemaining) && !s.hasSuspendedSuccessor(r)
}

// hasSuspendedSuccessor reports whether a voter of the other site has a new disk, and only a suspension keeps a learner
// with every committed entry from replacing it. The retirement of the earlier disk lets that suspension end.
func (s *Responder) hasSuspendedSuccessor(r Replica) bool {
	committed := r.GetGroup().GetCommittedConfig()
	hasNewDisk := func(m raft.Member) bool {
		return m.Voter && m.Site != s.site && slices.Contains(s.disk.ReplacementNodes, m.ID.GetNode())
	}
	isSuccessor := func(m raft.Member) bool {
		progress, isMember := r.GetGroup().GetProgress(m.ID)
		isSuspended := m.Suspended || !r.GetGroup().GetConfig().IsPromotable(m.ID)
		return isMember && isSuspended && m.Site != s.site && !m.LogOnly && s.isRemaining(m.ID) && !r.IsMemberDamaged(m.ID) &&
			progress.Match >= r.GetGroup().GetCommitIndex()
	}
	return slices.ContainsFunc(committed.Members, hasNewDisk) && slices.ContainsFunc(committed.Members, isSuccessor)
}

// exposeBlockedCommit gives an idle leader an entry to wait for. Only a blocked shard makes the controllers start
// async, which ends the wait of a disk that is really new. A removal is refused instead, and must not end sync.
func (s *Responder) exposeBlockedCommit(r Replica) {
	hasNewDisk := func(m raft.Member) bool { return slices.Contains(s.disk.ReplacementNodes, m.ID.GetNode()) }
	if !slices.ContainsFunc(r.GetGroup().GetConfig().Members, hasNewDisk) {
		return
	}
	if r.GetGroup().GetLastID().Index == r.GetGroup().GetCommitIndex() && r.GetGroup().ProposeNoop() == nil {
		r.MarkDirty()
	}
}

// appendSurveyedVoters finds the voters that the controllers cannot see in the layout, as during a move.
func (s *Responder) appendSurveyedVoters(r Replica, nodes []uint32) []uint32 {
	for _, member := range r.GetGroup().GetConfig().Members {
		id := member.ID.GetNode()
		if !member.IsLearner() && slices.Contains(s.disk.SurveyedNodes, id) && !slices.Contains(nodes, uint32(id)) {
			nodes = append(nodes, uint32(id))
		}
	}
	return nodes
}

// pinCommitIndex returns an upper bound of the entries that had committed when the survey first reached leader.
func (s *Responder) pinCommitIndex(leader Replica) base.LogIndex {
	shard, group := leader.GetShard(), leader.GetGroup()
	if s.commitIndexes[shard] == 0 && group.HasCommittedInTerm() {
		s.commitIndexes[shard] = group.GetCommitIndex()
	}
	return cmp.Or(s.commitIndexes[shard], group.GetLastID().Index)
}

// appendLastCopyNodes extends nodes by the surveyed ones that may hold the last copy of a committed entry in their site (I11).
// A node with an empty directory waits only for a replica of its site that is catching up. Without one, only its admission
// can give the site a copy again.
func (s *Responder) appendLastCopyNodes(r Replica, nodes []uint32) []uint32 {
	for _, id := range s.disk.SurveyedNodes {
		node := s.host.GetTopology().FindNode(id)
		if node == nil || slices.Contains(nodes, uint32(id)) || !mayHaveCopyOn(r, node) {
			continue
		}
		copies := r.ListCopies(s.isRemaining)
		mayWait := !slices.Contains(s.disk.ReplacementNodes, id) || detachment.HasCopyInSite(copies, node.Site, 1)
		if mayWait && !detachment.HasCopyInSite(copies, node.Site, s.pinCommitIndex(r)) {
			nodes = append(nodes, uint32(id))
		}
	}
	return nodes
}

// mayHaveCopyOn reports whether the store of node has a member with data, or may have a detached replica that its site needs.
// Package membership removes a member only after its site has another copy, so such a replica is one that a forced recovery has recorded.
func mayHaveCopyOn(r Replica, node *topology.Node) bool {
	config := r.GetGroup().GetConfig()
	if slices.Contains(config.ListDetachedStores(), node.GetStore()) {
		return true
	}
	member := config.FindNode(node.ID)
	return member != nil && member.ID.GetStore() == node.GetStore() && !r.GetGroup().IsMemberLogOnly(*member)
}
