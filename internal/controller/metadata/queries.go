package metadata

import (
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
)

// GetPromotionRecord returns the committed record of the promotion that started this generation, or nil.
func (s *State) GetPromotionRecord() *controlpb.PromotionRecord {
	return s.Stored.Promotion.GetRecord()
}

// ClonePromotionState returns a copy of the committed state for a Change.
func (s *State) ClonePromotionState() *controlpb.PromotionState {
	next := &controlpb.PromotionState{}
	proto.Merge(next, s.Stored.Promotion)
	return next
}

// IsFromFencedGeneration reports whether a frame comes from a disk of the generation that the promotion ended.
func (s *State) IsFromFencedGeneration(header *wire.Header) bool {
	return header.ClusterID == s.Topology.ClusterID && header.Generation != 0 &&
		header.Generation+1 == s.Topology.Generation
}

// IsLate reports whether node missed the promotion that started this generation.
func (s *State) IsLate(node *topology.Node) bool {
	return slices.Contains(s.GetPromotionRecord().GetReport().GetMissingNodes(), node.Name)
}

// HasUnplacedShards reports whether a promotion has left a shard without a layout.
func (s *State) HasUnplacedShards() bool {
	return slices.Contains(s.Topology.Layouts, topology.Layout{})
}

// IsImportTarget reports whether the current store of node has yet to import a shard. Its report counts no replica of that shard.
func (s *State) IsImportTarget(node *topology.Node) bool {
	state := s.Stored.Promotion
	return slices.ContainsFunc(state.GetUnimportedShards(), func(shard uint32) bool { return base.StoreID(state.ImportStores[shard]) == node.GetStore() })
}

// IsAssigned reports whether a layout names the storage node id.
func (s *State) IsAssigned(id base.NodeID) bool {
	return slices.ContainsFunc(s.Topology.Layouts, func(layout topology.Layout) bool {
		return slices.Contains(layout[:], id)
	})
}

// FindNamedNode returns a node and a copy of its record.
// FindNamedNode prefers a node that is not removed, and returns a copy of its record. An error has a gRPC status.
func (s *State) FindNamedNode(name string) (*topology.Node, *controlpb.NodeRecord, error) {
	nodes := s.Topology.Nodes
	index := slices.IndexFunc(nodes, func(node topology.Node) bool {
		return node.Name == name && node.State != topology.NodeRemoved
	})
	if index < 0 {
		index = slices.IndexFunc(nodes, func(node topology.Node) bool { return node.Name == name })
	}
	if index < 0 {
		return nil, nil, status.Errorf(codes.NotFound, "the cluster has no node with name=%q", name)
	}
	return &nodes[index], proto.CloneOf(s.Stored.Nodes[index]), nil
}
