package transport

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/poller/pollertest"
)

func TestSecondProcessIsRefusedWhileFirstRuns(t *testing.T) {
	startProcess := func(id base.NodeID) (*Transport, topology.Node) {
		node := topology.Node{ID: id, Addresses: topology.Addresses{Peer: "127.0.0.1:0"}}
		process, err := Listen(Options{
			Self: node, Poller: pollertest.Start(t), Receive: func(env.Lane, []byte) {}, WaitForCapacity: func(env.Lane) {},
		})
		require.NoError(t, err)
		t.Cleanup(process.Close)
		node.Addresses.Peer = process.GetAddress()
		return process, node
	}
	acceptor, acceptorNode := startProcess(1)
	first, firstNode := startProcess(2)
	second, _ := startProcess(2)
	acceptor.SetPeer(firstNode)

	_, err := second.dialNode(t.Context(), &acceptorNode, env.LaneControl, time.Minute)
	require.ErrorContains(t, err, "is a duplicate")

	first.Close()
	established, err := second.dialNode(t.Context(), &acceptorNode, env.LaneControl, time.Minute)
	require.NoError(t, err)
	require.NoError(t, established.stream.Close())

	// Another program that has taken the first address is no duplicate.
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", firstNode.Addresses.Peer)
	require.NoError(t, err)
	server := grpc.NewServer()
	defer server.Stop()
	go func() { _ = server.Serve(listener) }()
	established, err = second.dialNode(t.Context(), &acceptorNode, env.LaneControl, time.Minute)
	require.NoError(t, err)
	require.NoError(t, established.stream.Close())
}
