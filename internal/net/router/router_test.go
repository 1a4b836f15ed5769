package router_test

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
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

// testCluster is four nodes with one shard, behind in-memory connections.
type testCluster struct {
	topology *topology.Topology
	// shardCount defaults to 1.
	shardCount int
	// answer runs under mutex. It returns nil to lose the response.
	answer func(*command.Request) *command.Response
	// announcedStall, unless zero, is the max_write_stall of the nodes.
	announcedStall time.Duration
	// rateLimitedNode, unless zero, receives through a rateLimitedConnection.
	rateLimitedNode base.NodeID
	// serversByNode replaces the common server for some nodes.
	serversByNode map[base.NodeID]*stream.Server

	mutex        sync.Mutex
	attemptCount int
	connections  []net.Conn
}

func (c *testCluster) GetTopology() *topology.Topology { return c.topology }

func (c *testCluster) SubmitRequests(requests []command.Request) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, request := range requests {
		c.attemptCount++
		if response := c.answer(&request); response != nil {
			response.Generation = 1
			request.Responder.Respond(request.Tag, response)
		}
	}
}

func (c *testCluster) countAttempts() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.attemptCount
}

// startRouter returns a Router for c, and the function that stops both.
func (c *testCluster) startRouter(maxWriteStall time.Duration) (*router.Router, func()) {
	c.topology = &topology.Topology{ClusterID: 1, Generation: 1, Layouts: slices.Repeat([]topology.Layout{{1, 2, 3, 4}}, max(c.shardCount, 1))}
	for _, id := range c.topology.Layouts[0] {
		c.topology.Nodes = append(c.topology.Nodes, topology.Node{ID: id, Role: topology.RoleStorage})
	}
	server := stream.NewServer(c, semaphore.NewWeighted(1<<30))
	server.GetMaxWriteStall = func() time.Duration { return c.announcedStall }
	requestRouter := router.New(router.Options{
		Environment: streamdriver.New(func(_ context.Context, node topology.Node) (net.Conn, error) {
			clientEnd, serverEnd := net.Pipe()
			if node.ID == c.rateLimitedNode {
				serverEnd = rateLimitedConnection{serverEnd}
			}
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.connections = append(c.connections, serverEnd)
			cmp.Or(c.serversByNode[node.ID], server).AddConnection(serverEnd)
			return clientEnd, nil
		}),
		RequestRefresh: func(base.NodeID) {}, ConnectionsPerNode: 2, MaxPendingSize: 1 << 30, AdoptsMaxWriteStall: true,
	})
	requestRouter.SetTopology(c.topology, maxWriteStall)
	return requestRouter, func() {
		requestRouter.Close()
		server.Close()
	}
}

type handlerFunc func(router.Outcome)

func (f handlerFunc) Finish(outcome router.Outcome) { f(outcome) }

func encodeWrite(index int) []byte {
	return command.AppendCommand(nil, &command.Command{RequestID: fmt.Appendf(nil, "request%d", index), Writes: []command.Write{{Key: []byte("key")}}})
}

// runOutage submits callCount writes while no node leads, runs observe, and then requires that all writes
// succeed. Its clock is simulated, so the number of attempts does not depend on the machine's load.
func runOutage(t *testing.T, callCount int, observe func(*testing.T, *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		var hasLeader atomic.Bool
		cluster := &testCluster{answer: func(*command.Request) *command.Response {
			if hasLeader.Load() {
				return &command.Response{}
			}
			return &command.Response{Code: command.CodeNotLeader}
		}}
		requestRouter, stop := cluster.startRouter(10 * time.Second)
		defer stop()
		results := make(chan error, callCount)
		for index := range callCount {
			requestRouter.Submit(&router.Call{Request: command.Request{Command: encodeWrite(index)}, Handler: handlerFunc(func(outcome router.Outcome) { results <- outcome.Err })})
		}
		observe(t, cluster)
		hasLeader.Store(true)
		for range callCount {
			require.NoError(t, <-results)
		}
	})
}

func TestWaitingRequestsShareOneProbe(t *testing.T) {
	const callCount = 1000
	runOutage(t, callCount, func(t *testing.T, cluster *testCluster) {
		time.Sleep(time.Second)
		require.Less(t, cluster.countAttempts(), 5*callCount, "retrying every request after each backoff takes over 60 attempts each")
	})
}

func TestProbesSlowDownDuringLongOutage(t *testing.T) {
	runOutage(t, 1, func(t *testing.T, cluster *testCluster) {
		time.Sleep(4 * time.Second)
		previousCount := cluster.countAttempts()
		time.Sleep(time.Second)
		require.Greater(t, cluster.countAttempts(), previousCount)
		require.Less(t, cluster.countAttempts()-previousCount, 30, "a probe every 50 ms makes 60 attempts a second")
	})
}

func TestLockedShardGetsFewProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isUnlocked atomic.Bool
		cluster := &testCluster{shardCount: 2, answer: func(request *command.Request) *command.Response {
			if request.Shard == 0 && !isUnlocked.Load() {
				return &command.Response{Code: command.CodeNotServing, Leader: 1}
			}
			return &command.Response{}
		}}
		requestRouter, stop := cluster.startRouter(10 * time.Second)
		defer stop()
		const callCount = 20
		results := make(chan error, 2*callCount)
		for index := range callCount {
			for shard := range base.ShardID(2) { // The answers of shard 1 show that the site is up.
				requestRouter.Submit(&router.Call{
					Request: command.Request{Shard: shard, Command: encodeWrite(index)}, Handler: handlerFunc(func(outcome router.Outcome) { results <- outcome.Err }),
				})
			}
			time.Sleep(100 * time.Millisecond)
		}
		require.Less(t, cluster.countAttempts(), 2*callCount+20, "a probe in each 200 ms, after the shorter first backoffs")
		isUnlocked.Store(true)
		unlockedAt := time.Now()
		for range 2 * callCount {
			require.NoError(t, <-results)
		}
		require.LessOrEqual(t, time.Since(unlockedAt), 200*time.Millisecond)
	})
}

// Every Call must end once, and never deny a write that a node appended.
func TestOutcomeCoversEveryAppendedAttempt(t *testing.T) {
	const callCount = 3000
	random, isAppended, cluster := rand.New(rand.NewPCG(1, 1)), map[string]bool{}, &testCluster{}
	cluster.answer = func(request *command.Request) *command.Response {
		code := command.Code(random.IntN(int(command.CodeCount)))
		if code == command.CodeOK || code.IsOutcomeUnknown() {
			isAppended[string(request.Command)] = true
		}
		switch random.IntN(100) {
		case 0:
			_ = cluster.connections[random.IntN(len(cluster.connections))].Close()
		case 1:
			return nil
		}
		return &command.Response{Code: code, Leader: base.NodeID(random.IntN(6))}
	}
	requestRouter, stop := cluster.startRouter(time.Second)

	var pending sync.WaitGroup // A second Finish makes its counter negative.
	var deniedCommands sync.Map
	for index := range callCount {
		data := encodeWrite(index)
		call := &router.Call{Request: command.Request{Command: data}, Handler: handlerFunc(func(outcome router.Outcome) {
			if !outcome.MayBeAppended && (outcome.Err != nil || outcome.Response.Code != command.CodeOK) {
				deniedCommands.Store(string(data), nil)
			}
			pending.Done()
		})}
		pending.Add(1)
		requestRouter.Submit(call)
		if index%10 == 0 {
			go call.Cancel(context.Canceled)
			time.Sleep(100 * time.Microsecond)
		}
	}
	pending.Wait()
	stop()

	deniedCount := 0
	for data := range deniedCommands.Range {
		deniedCount++
		require.False(t, isAppended[data.(string)], "command=%q", data)
	}
	require.Positive(t, deniedCount)
	require.NotEmpty(t, isAppended)
	require.Zero(t, requestRouter.GetPendingSize())
}

// After one refusal, the node answers nothing. A throttled Router would send it only minInFlightLimit further writes.
func TestOnlyOverloadOfWholeNodeThrottles(t *testing.T) {
	const callCount = 100
	for leader, isThrottled := range map[base.NodeID]bool{0: true, 1: false} {
		synctest.Test(t, func(t *testing.T) {
			cluster := &testCluster{}
			cluster.answer = func(*command.Request) *command.Response {
				if cluster.attemptCount > 1 {
					return nil
				}
				return &command.Response{Code: command.CodeOverloaded, Leader: leader}
			}
			requestRouter, stop := cluster.startRouter(10 * time.Second)
			defer stop()
			for index := range callCount {
				requestRouter.Submit(&router.Call{Request: command.Request{Command: encodeWrite(index)}, Handler: handlerFunc(func(router.Outcome) {})})
				synctest.Wait()
			}
			require.Equal(t, isThrottled, cluster.countAttempts() < callCount, "leader=%d", leader)
		})
	}
}
