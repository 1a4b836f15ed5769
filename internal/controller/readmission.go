package controller

import (
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/placement"
)

// placeShards gives unavailable shards a leader. It refuses a shard that is placed elsewhere, so two nodes
// that missed a promotion never both continue the same shard.
func (l *leader) placeShards(request *twinkvv1.PlaceShardsRequest) (*controlpb.Change, string, error) {
	current := l.state.topology
	if len(request.Shards) != len(request.Nodes) {
		return nil, "", status.Errorf(codes.InvalidArgument, "shard count=%d differs from node count=%d", len(request.Shards), len(request.Nodes))
	}
	var moves []placement.Move
	for index, shard := range request.Shards {
		node := current.FindNode(base.NodeID(request.Nodes[index]))
		if int(shard) >= len(current.Layouts) || node == nil || node.Role != topology.RoleStorage || node.Site != current.PrimarySite {
			return nil, "", status.Errorf(codes.InvalidArgument, "shard=%d and node ID=%d: expected a shard and a storage node of the primary site", shard, request.Nodes[index])
		}
		if layout := current.Layouts[shard]; layout == (topology.Layout{}) {
			moves = append(moves, placement.Move{Shard: base.ShardID(shard), Layout: topology.Layout{topology.SlotLeader: node.ID}})
		} else if !slices.Contains(layout[:], node.ID) {
			return nil, "", status.Errorf(codes.FailedPrecondition, "shard=%d is already placed on node IDs %v, not on %s", shard, layout, node.Name)
		}
	}
	if len(moves) == 0 {
		return nil, "the shards are already placed", nil
	}
	return &controlpb.Change{Layouts: encodeMoves(moves)}, fmt.Sprintf("placed %d unavailable shards on nodes that missed the promotion", len(moves)), nil
}
