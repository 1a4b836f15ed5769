package client_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/server/servertest"
)

// Every gRPC address that the client knows is that of node 2, which never learns of the leader, node 4.
func TestAnnouncedShardMapNeedsNoGRPCConnection(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t)
	complete, outdatedAddress := *cluster.Nodes[0].GetTopology(), cluster.Nodes[1].Addresses.GRPC
	partial := complete
	partial.Nodes = slices.Clone(complete.Nodes[:3])
	for index := range partial.Nodes {
		partial.Nodes[index].Addresses.GRPC = outdatedAddress
	}
	cluster.Nodes[1].Topology.Store(&partial)
	connected := cluster.Connect(client.Options{Endpoints: []string{outdatedAddress}})
	complete.Version++
	cluster.Nodes[0].Topology.Store(&complete)
	cluster.Leader.Store(4)
	require.NoError(t, <-submitPut(connected, 0))
}
