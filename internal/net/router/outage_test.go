package router_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/router"
	"github.com/puvela/twinkv/internal/net/router/streamdriver"
	"github.com/puvela/twinkv/internal/net/stream"
)

const singleNodeShardCount = 200

// singleNode is the only member of all shards of its Router.
type singleNode struct {
	testCluster
	router                  *router.Router
	dialCount               atomic.Int64
	isStopped, isLeaderless atomic.Bool
}

func startSingleNode(t *testing.T, dialDuration time.Duration) *singleNode {
	node := &singleNode{}
	node.topology = &topology.Topology{ClusterID: 1, Generation: 1, Nodes: []topology.Node{{ID: 1, Role: topology.RoleStorage}}}
	for range singleNodeShardCount {
		node.topology.Layouts = append(node.topology.Layouts, topology.Layout{1})
	}
	node.answer = func(*command.Request) *command.Response {
		if node.isLeaderless.Load() {
			return &command.Response{Code: command.CodeNotLeader}
		}
		return &command.Response{}
	}
	server := stream.NewServer(node, semaphore.NewWeighted(1<<30))
	t.Cleanup(server.Close)
	node.router = router.New(router.Options{
		Environment: streamdriver.New(func(ctx context.Context, _ topology.Node) (net.Conn, error) {
			node.dialCount.Add(1)
			select {
			case <-ctx.Done():
			case <-time.After(dialDuration):
			}
			if node.isStopped.Load() || ctx.Err() != nil {
				return nil, net.ErrClosed
			}
			clientEnd, serverEnd := net.Pipe()
			server.AddConnection(serverEnd)
			return clientEnd, nil
		}),
		RequestRefresh: func(base.NodeID) {}, ConnectionsPerNode: 1, MaxPendingSize: 1 << 30,
	})
	t.Cleanup(node.router.Close)
	node.router.SetTopology(node.topology, 10*time.Second)
	return node
}

// scanAllShards returns a function that requires all scans to succeed within timeout.
func (n *singleNode) scanAllShards(t *testing.T) (requireSuccess func(timeout time.Duration)) {
	results := make(chan error, singleNodeShardCount)
	for shard := range base.ShardID(singleNodeShardCount) {
		n.router.Submit(&router.Call{
			Request: command.Request{Shard: shard, Query: command.Query{Kind: command.QueryScan, Limit: 1}},
			Handler: handlerFunc(func(outcome router.Outcome) { results <- outcome.Err }),
		})
	}
	return func(timeout time.Duration) {
		start := time.Now()
		for range singleNodeShardCount {
			require.NoError(t, <-results)
		}
		require.LessOrEqual(t, time.Since(start), timeout)
	}
}

func TestRedialsSlowDownWhileANodeIsStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := startSingleNode(t, 0)
		node.isStopped.Store(true)
		requireSuccess := node.scanAllShards(t)
		time.Sleep(6 * time.Second)
		require.Less(t, node.dialCount.Load(), int64(30), "a dial every 50 ms makes 120")
		node.isStopped.Store(false)
		requireSuccess(1500 * time.Millisecond)
	})
}

func TestSlowHandshakeIsNotRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := startSingleNode(t, time.Second)
		node.scanAllShards(t)(1200 * time.Millisecond)
		require.EqualValues(t, 1, node.dialCount.Load())
	})
}

func TestUnansweredHandshakeIsRepeatedWithALongerTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := startSingleNode(t, 2*time.Second)
		node.scanAllShards(t)(4500 * time.Millisecond)
		require.EqualValues(t, 2, node.dialCount.Load())
	})
}

func TestPausedNodeKeepsItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := startSingleNode(t, 0)
		pause := sync.OnceFunc(func() { time.Sleep(time.Second) })
		node.answer = func(*command.Request) *command.Response {
			pause()
			return &command.Response{}
		}
		node.scanAllShards(t)(1200 * time.Millisecond)
		require.EqualValues(t, 1, node.dialCount.Load())
	})
}

func TestShardsShareProbesWhileNoneServes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := startSingleNode(t, 0)
		node.isLeaderless.Store(true)
		requireSuccess := node.scanAllShards(t)
		time.Sleep(2 * time.Second)
		previousCount := node.countAttempts()
		time.Sleep(time.Second)
		require.InDelta(t, 9, node.countAttempts()-previousCount, 6)
		node.isLeaderless.Store(false)
		requireSuccess(700 * time.Millisecond)
	})
}

func TestWriteOnASilentConnectionMayBeAppended(t *testing.T) {
	// With the longer dial, the write is never sent.
	for dialDuration, expected := range map[time.Duration]bool{0: true, 2 * time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			node := startSingleNode(t, dialDuration)
			node.answer = func(*command.Request) *command.Response {
				time.Sleep(2 * time.Second)
				return nil
			}
			outcomes := make(chan router.Outcome, 1)
			node.router.Submit(&router.Call{
				Request: command.Request{Shard: topology.ComputeShard([]byte("key"), singleNodeShardCount), Command: encodeWrite(0), Timeout: time.Second},
				Handler: handlerFunc(func(outcome router.Outcome) { outcomes <- outcome }),
			})
			outcome := <-outcomes
			require.ErrorIs(t, outcome.Err, router.ErrUnavailable)
			require.Equal(t, expected, outcome.MayBeAppended)
		})
	}
}
