package admin

import (
	"cmp"
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// addMembers asks every storage node for its Raft configurations, and gives each of shards the most recent one. A shard
// keeps empty lists if none of its replicas answers.
func (s *Service) addMembers(ctx context.Context, current *topology.Topology, shards []*twinkvv1.ShardStatus) {
	responses := callStorageNodes(ctx, s, current, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.ListShardsResponse, error) {
		return admin.ListShards(ctx, &twinkvv1.ListShardsRequest{LocalOnly: true, Lagging: true}) // Lagging bounds the answer of an earlier release.
	})
	newest := map[uint32]*twinkvv1.ReplicaMembers{}
	for _, response := range responses {
		for _, replica := range response.value.GetLocalReplicas() {
			if known := newest[replica.Shard]; known == nil || compareRecency(replica, known) > 0 {
				newest[replica.Shard] = replica
			}
		}
	}
	for _, shard := range shards {
		replica := newest[shard.Shard]
		shard.CurrentLeader, shard.Voters, shard.Learners = replica.GetLeader(), replica.GetVoters(), replica.GetLearners()
		shard.LogOnlyMembers = replica.GetLogOnlyMembers()
	}
}

// compareRecency orders replicas by the term of their last entry, then puts the leader last, and then the longest log.
func compareRecency(a, b *twinkvv1.ReplicaMembers) int {
	return cmp.Or(cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.Leader, b.Leader), cmp.Compare(a.LastIndex, b.LastIndex))
}

func (s *Service) listLocalReplicas(ctx context.Context) (*twinkvv1.ListShardsResponse, error) {
	response := &twinkvv1.ListShardsResponse{}
	err := s.thread.Call(ctx, func() {
		current := s.node.GetTopology()
		if current == nil || !s.node.IsServing() {
			return
		}
		for shard := range base.ShardID(len(current.Layouts)) {
			if group := s.node.GetGroup(shard); group != nil && group.GetConfig() != nil {
				response.LocalReplicas = append(response.LocalReplicas, describeMembers(current, shard, group))
			}
		}
	})
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return response, nil
}

func describeMembers(current *topology.Topology, shard base.ShardID, group *raft.Group) *twinkvv1.ReplicaMembers {
	lastID := group.GetLastID()
	replica := &twinkvv1.ReplicaMembers{Shard: uint32(shard), LastTerm: uint64(lastID.Term), LastIndex: uint64(lastID.Index)}
	if group.GetRole() == raft.RoleLeader {
		replica.Leader = getNodeName(current, group.GetID().GetNode())
	}
	for _, member := range group.GetConfig().Members {
		name := getNodeName(current, member.ID.GetNode())
		if member.IsLearner() {
			replica.Learners = append(replica.Learners, name)
		} else {
			replica.Voters = append(replica.Voters, name)
		}
		if member.LogOnly {
			replica.LogOnlyMembers = append(replica.LogOnlyMembers, name)
		}
	}
	return replica
}

// getNodeName returns "" if current has no node id.
func getNodeName(current *topology.Topology, id base.NodeID) string {
	if node := current.FindNode(id); node != nil {
		return node.Name
	}
	return ""
}
