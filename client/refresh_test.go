package client_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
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

func TestCloseReportsStateToNodeThatOutdatedMapLacks(t *testing.T) {
	t.Parallel()
	var asyncStateID atomic.Uint64 // Each client gets a new one, because a node discards a duplicate report.
	asyncStateID.Store(2)
	cluster := servertest.Start(t)
	leader, added := cluster.Nodes[0], cluster.Nodes[3]
	leader.Intercept(func(_ *command.Request, execute executeFunc) *command.Response {
		response := execute()
		response.StateID = base.StateID(asyncStateID.Load())
		return response
	})
	outdated, current := *leader.GetTopology(), *leader.GetTopology()
	outdated.Nodes = outdated.Nodes[:2]
	current.Version++
	// A loaded machine can exceed the timeouts of one Close, and the background fetch can precede one.
	const expectedCount = 10
	for consecutiveCount, deadline := 0, time.Now().Add(time.Minute); consecutiveCount < expectedCount; {
		require.True(t, time.Now().Before(deadline), "no %d consecutive clients have informed the added node", expectedCount)
		stateID := asyncStateID.Add(3)
		leader.Topology.Store(&outdated)
		connected := cluster.Connect(client.Options{})
		leader.Topology.Store(&current)
		require.NoError(t, <-submitPut(connected, 0))
		connected.Close()
		if consecutiveCount++; added.ReportedStateID.Load() != stateID {
			consecutiveCount = 0
		}
	}
}

// The primary site answers one put, and is lost before it can send a map.
func TestIdleClientReportsStateToAddedNode(t *testing.T) {
	t.Parallel()
	const asyncStateID = 2
	cluster := servertest.Start(t)
	leader, added := cluster.Nodes[0], cluster.Nodes[3]
	outdated, current := *leader.GetTopology(), *leader.GetTopology()
	outdated.Nodes, current.Generation = outdated.Nodes[:2], 2 // The token of the next generation shows the arrival of its map.
	current.ClusterVersion = version.V6
	leader.Topology.Store(&outdated)
	connected := cluster.Connect(client.Options{})
	firstToken := connected.GetRecoveryToken()
	for _, node := range cluster.Nodes {
		node.Topology.Store(&current)
	}
	require.Eventually(t, func() bool { return connected.GetRecoveryToken() > firstToken }, time.Minute, 10*time.Millisecond)
	leader.Intercept(func(request *command.Request, execute executeFunc) *command.Response {
		if request.Command == nil {
			return nil
		}
		response := execute()
		response.StateID = asyncStateID
		return response
	})
	require.NoError(t, <-submitPut(connected, 0))
	require.Eventually(t, func() bool { return added.ReportedStateID.Load() == asyncStateID }, time.Minute, 10*time.Millisecond)
}
