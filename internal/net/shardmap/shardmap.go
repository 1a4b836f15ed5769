// Package shardmap converts between a topology and the part of it that clients receive.
package shardmap

import (
	"fmt"
	"math"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
)

// AddPlacement fills the cluster version, primary site, nodes, removed names and layouts of message.
func AddPlacement(message *twinkvv1.ShardMap, source *topology.Topology) {
	message.PrimarySite, message.ClusterVersion = uint32(source.PrimarySite), uint32(source.ClusterVersion)
	for _, node := range source.Nodes {
		if node.Role == topology.RoleStorage && node.State != topology.NodeRemoved {
			message.Nodes = append(message.Nodes, &twinkvv1.ShardMapNode{
				Id: uint32(node.ID), Name: node.Name, Site: uint32(node.Site),
				StreamAddress: node.Addresses.Stream, GrpcAddress: node.Addresses.GRPC,
			})
		}
	}
	if source.ClusterVersion >= version.V6 {
		message.RemovedNodeNames = source.ListRemovedNames()
	}
	message.Layouts = make([]uint32, 0, len(source.Layouts)*topology.SlotCount)
	for _, layout := range source.Layouts {
		for _, id := range layout {
			message.Layouts = append(message.Layouts, uint32(id))
		}
	}
}

// DecodeTopology validates a message that has a placement.
func DecodeTopology(message *twinkvv1.ShardMap) (*topology.Topology, error) {
	if len(message.Layouts) == 0 || len(message.Layouts)%topology.SlotCount != 0 || message.Generation == 0 {
		return nil, fmt.Errorf("shard map with generation=%d and %d layout slots, expected a positive generation and multiple of %d",
			message.Generation, len(message.Layouts), topology.SlotCount)
	}
	result := &topology.Topology{
		ClusterID:      base.ClusterID(message.ClusterId),
		Generation:     base.Generation(message.Generation),
		Version:        message.Version,
		PrimarySite:    base.SiteID(message.PrimarySite),
		ClusterVersion: version.Version(message.ClusterVersion),
		Layouts:        make([]topology.Layout, len(message.Layouts)/topology.SlotCount),
	}
	var previousID uint32
	for _, node := range message.Nodes {
		if node.Id <= previousID || node.Id > math.MaxUint16 {
			return nil, fmt.Errorf("shard map node ID=%d, expected from %d to %d", node.Id, previousID+1, math.MaxUint16)
		}
		previousID = node.Id
		result.Nodes = append(result.Nodes, topology.Node{
			ID: base.NodeID(node.Id), Name: node.Name, Role: topology.RoleStorage, Site: base.SiteID(node.Site),
			Addresses: topology.Addresses{Stream: node.StreamAddress, GRPC: node.GrpcAddress},
		})
	}
	for index, id := range message.Layouts {
		result.Layouts[index/topology.SlotCount][index%topology.SlotCount] = base.NodeID(id)
	}
	return result, nil
}
