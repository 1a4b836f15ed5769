package admin

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/membudget"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/node"
)

var errNoShardMap = status.Error(codes.Unavailable, "the node has not received the shard map from a controller")

// Service is the Admin service. It is safe for concurrent use.
type Service struct {
	twinkvv1.UnimplementedAdminServer
	thread  Thread
	node    *node.Node
	options Options
	sizes   *shardSizeCache
}

// estimateListSize returns the memory of a running call of ListShards. With members, it has an element for each replica.
func estimateListSize(request *twinkvv1.ListShardsRequest, shardCount int) int64 {
	const elementSize = 256
	if request.Members {
		return int64(shardCount * elementSize * (1 + len(topology.Layout{})))
	}
	return int64(shardCount * elementSize)
}

// ListShards adds the node's own copy of the layouts to the controller's list of lagging shards.
func (s *Service) ListShards(
	ctx context.Context, request *twinkvv1.ListShardsRequest,
) (*twinkvv1.ListShardsResponse, error) {
	memory := membudget.NewReservation(ctx)
	defer memory.ReleaseAll()
	if current := s.node.GetTopology(); current != nil && !memory.TryAdd(estimateListSize(request, len(current.Layouts))) {
		return nil, status.Errorf(codes.ResourceExhausted, "no buffer memory is free for a list of shard count=%d", len(current.Layouts))
	}
	if request.LocalOnly {
		return s.listLocalReplicas(ctx)
	}
	response, err := forwardRequest[*twinkvv1.ListShardsResponse](ctx, s, request)
	if err != nil {
		return nil, err
	}
	var current *topology.Topology
	if err := s.thread.Call(ctx, func() { current = s.node.GetAgent().GetTopology() }); err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	if current == nil || len(current.Layouts) == 0 {
		return nil, errNoShardMap
	}
	response.Shards = slices.DeleteFunc(response.Shards, func(shard *twinkvv1.ShardStatus) bool {
		return int(shard.Shard) >= len(current.Layouts)
	})
	if !request.Lagging {
		all := make([]*twinkvv1.ShardStatus, len(current.Layouts))
		for index := range all {
			all[index] = &twinkvv1.ShardStatus{Shard: uint32(index)}
		}
		for _, shard := range response.Shards {
			all[shard.Shard] = shard
		}
		response.Shards = all
	}
	getName := func(id base.NodeID) string { return getNodeName(current, id) }
	for _, shard := range response.Shards {
		layout := current.Layouts[shard.Shard]
		shard.Leader, shard.PrimaryVoter = getName(layout[topology.SlotLeader]), getName(layout[topology.SlotPrimaryVoter])
		shard.SecondaryVoter, shard.Learner = getName(layout[topology.SlotSecondaryVoter]), getName(layout[topology.SlotLearner])
	}
	if request.Members && len(response.Shards) > 0 {
		s.addMembers(ctx, current, response.Shards)
	}
	return response, nil
}
