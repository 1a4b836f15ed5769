package controlpb

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

func makeTopology() *topology.Topology {
	addresses := topology.Addresses{Peer: "a", Stream: "b", GRPC: "c", HTTP: "d", CrossSitePeer: "e", CrossSiteStream: "f"}
	return &topology.Topology{
		ClusterID: 5, ClusterVersion: 3, Generation: 2, Version: 3, PrimarySite: 1, SiteNames: [...]string{"east", "west"},
		Nodes:   []topology.Node{{ID: 9, Name: "n", Role: topology.RoleController, Site: 1, Rack: "r", StoreSerial: 4, State: topology.NodeDraining, Addresses: addresses}},
		Layouts: []topology.Layout{{1, 2, 3, 4}, {65535, 0, 0, 7}},
	}
}

func makeDelta(shard uint32) *TopologyUpdate {
	return &TopologyUpdate{BaseVersion: 3, Version: 4, Layouts: &LayoutChanges{Shards: []uint32{shard}, Layouts: PackLayouts([]topology.Layout{{8}})}}
}

func TestTopologyUpdates(t *testing.T) {
	previous, _, err := EncodeTopology(makeTopology()).ApplyTo(&topology.Topology{ClusterID: 5, Generation: 2})
	require.NoError(t, err)
	next, changed, err := makeDelta(1).ApplyTo(previous)
	require.NoError(t, err)
	require.Equal(t, makeTopology(), previous)
	require.Equal(t, previous.Nodes, next.Nodes)
	require.Equal(t, []topology.Layout{{1, 2, 3, 4}, {8}}, next.Layouts)
	require.Equal(t, []base.ShardID{1}, changed)
	_, _, err = makeDelta(2).ApplyTo(previous)
	require.ErrorContains(t, err, "shard=2")
}

func FuzzTopologyUpdate(f *testing.F) {
	f.Add(Marshal(EncodeTopology(makeTopology())))
	f.Add(Marshal(makeDelta(1)))
	f.Fuzz(func(t *testing.T, data []byte) {
		var update TopologyUpdate
		if proto.Unmarshal(data, &update) != nil {
			return
		}
		previous := makeTopology()
		if next, _, err := update.ApplyTo(previous); err == nil {
			require.Less(t, int(next.PrimarySite), base.SiteCount)
		}
		require.Equal(t, makeTopology(), previous)
	})
}
