package shardmap

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/topology"
)

func makeShardMap() *twinkvv1.ShardMap {
	message := &twinkvv1.ShardMap{ClusterId: 7, Generation: 1}
	AddPlacement(message, &topology.Topology{
		PrimarySite: 1,
		Nodes: []topology.Node{
			{ID: 1, Role: topology.RoleStorage, Addresses: topology.Addresses{Peer: "peer", Stream: "stream", GRPC: "grpc"}},
			{ID: 2, Role: topology.RoleController},
			{ID: 3, Role: topology.RoleStorage, State: topology.NodeRemoved},
			{ID: 4, Role: topology.RoleStorage, State: topology.NodeDraining, Site: 1},
		},
		Layouts: []topology.Layout{{1, 0, 4}, {}},
	})
	return message
}

func TestShardMapHasOnlyWhatClientsNeed(t *testing.T) {
	decoded, err := DecodeTopology(makeShardMap())
	require.NoError(t, err)
	require.Equal(t, &topology.Topology{
		ClusterID: 7, Generation: 1, PrimarySite: 1,
		Nodes: []topology.Node{
			{ID: 1, Role: topology.RoleStorage, Addresses: topology.Addresses{Stream: "stream", GRPC: "grpc"}},
			{ID: 4, Role: topology.RoleStorage, Site: 1},
		},
		Layouts: []topology.Layout{{1, 0, 4}, {}},
	}, decoded)
}

// FuzzDecodeTopology checks what routing relies on: there is a shard, and FindNode finds every node.
func FuzzDecodeTopology(f *testing.F) {
	seed, err := proto.Marshal(makeShardMap())
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		message := &twinkvv1.ShardMap{}
		if proto.Unmarshal(data, message) != nil {
			return
		}
		if decoded, err := DecodeTopology(message); err == nil {
			require.NotEmpty(t, decoded.Layouts)
			for index, node := range decoded.Nodes {
				require.Same(t, &decoded.Nodes[index], decoded.FindNode(node.ID))
			}
		}
	})
}
