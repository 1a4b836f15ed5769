package router_test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/router"
	"github.com/puvela/twinkv/internal/net/router/streamdriver"
	"github.com/puvela/twinkv/internal/net/stream"
)

const handoverShardCount = 60

// handoverCluster has five nodes. Node 1 is the layout's leader of every shard, and nodes 2 and 3 are its successors.
// Nodes 4 and 5 are in the other site.
type handoverCluster struct {
	router *router.Router
	// The shards below movedCount are led by their successors.
	movedCount atomic.Uint32
	// attemptCounts is indexed by NodeID.
	attemptCounts [6]atomic.Int64
	// The dials of the first stoppedCount nodes fail.
	stoppedCount atomic.Uint32
}

func startHandoverCluster(t *testing.T) *handoverCluster {
	c := &handoverCluster{}
	placement := &topology.Topology{ClusterID: 1, Generation: 1}
	for shard := range base.NodeID(handoverShardCount) {
		placement.Layouts = append(placement.Layouts, topology.Layout{1, 2 + shard%2, 4, 5})
	}
	servers := map[base.NodeID]*stream.Server{}
	for id := base.NodeID(1); int(id) < len(c.attemptCounts); id++ {
		placement.Nodes = append(placement.Nodes, topology.Node{ID: id, Site: base.SiteID(id / 4), Role: topology.RoleStorage})
		servers[id] = stream.NewServer(&testCluster{topology: placement, answer: func(request *command.Request) *command.Response {
			c.attemptCounts[id].Add(1)
			leader := placement.Layouts[request.Shard][topology.SlotLeader]
			if uint32(request.Shard) < c.movedCount.Load() {
				leader = placement.Layouts[request.Shard][topology.SlotPrimaryVoter]
			}
			if leader != id {
				return &command.Response{Code: command.CodeNotLeader, Leader: leader}
			}
			return &command.Response{}
		}}, semaphore.NewWeighted(1<<30))
		t.Cleanup(servers[id].Close)
	}
	c.router = router.New(router.Options{
		Environment: streamdriver.New(func(_ context.Context, node topology.Node) (net.Conn, error) {
			if uint32(node.ID) <= c.stoppedCount.Load() {
				return nil, net.ErrClosed
			}
			clientEnd, serverEnd := net.Pipe()
			servers[node.ID].AddConnection(serverEnd)
			return clientEnd, nil
		}),
		RequestRefresh: func(base.NodeID) {}, ConnectionsPerNode: 1, MaxPendingSize: 1 << 30,
	})
	t.Cleanup(c.router.Close)
	c.router.SetTopology(placement, 10*time.Second)
	return c
}

// writeAllShards writes to each shard in turn, interval apart, and counts the attempts at node 1 and at its successors.
func (c *handoverCluster) writeAllShards(t *testing.T, interval time.Duration) (attemptCounts [2]int64) {
	for shard := range base.ShardID(handoverShardCount) {
		key := []byte("key")
		for index := 0; topology.ComputeShard(key, handoverShardCount) != shard; index++ {
			key = fmt.Append(nil, index)
		}
		write := command.AppendCommand(nil, &command.Command{RequestID: key, Writes: []command.Write{{Key: key}}})
		successes := make(chan bool, 1)
		c.router.Submit(&router.Call{
			Request: command.Request{Shard: shard, Command: write},
			Handler: handlerFunc(func(outcome router.Outcome) {
				successes <- outcome.Err == nil && outcome.Response.Code == command.CodeOK
			}),
		})
		require.True(t, <-successes)
		time.Sleep(interval)
	}
	return [2]int64{c.attemptCounts[1].Swap(0), c.attemptCounts[2].Swap(0) + c.attemptCounts[3].Swap(0)}
}

func TestOneRedirectCoversAllShardsOfAHandover(t *testing.T) {
	for _, interval := range []time.Duration{0, 10 * timing.ClientHandoverDuration} {
		synctest.Test(t, func(t *testing.T) {
			c := startHandoverCluster(t)
			c.movedCount.Store(handoverShardCount)
			require.Equal(t, [2]int64{1, handoverShardCount}, c.writeAllShards(t, interval))

			c.movedCount.Store(0)
			time.Sleep(timing.ClientHandoverDuration)
			c.writeAllShards(t, interval)
			require.Equal(t, [2]int64{handoverShardCount, 1}, c.writeAllShards(t, interval), "one refusal ends the bypass")
		})
	}
}

func TestBypassEndsAfterTheHandoverOfOneShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startHandoverCluster(t)
		c.movedCount.Store(1)
		require.Equal(t, [2]int64{handoverShardCount, handoverShardCount}, c.writeAllShards(t, 0))
		time.Sleep(timing.ClientHandoverDuration)
		require.Equal(t, [2]int64{handoverShardCount - 1, 2}, c.writeAllShards(t, 0))
	})
}

func TestBypassOutlastsAPacedHandover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startHandoverCluster(t)
		c.movedCount.Store(1)
		c.writeAllShards(t, 0)
		c.movedCount.Store(handoverShardCount)
		require.Equal(t, [2]int64{0, handoverShardCount}, c.writeAllShards(t, time.Second))
	})
}

func TestClientAsksTheOtherSiteOnlyAfterALongElection(t *testing.T) {
	for electionDuration, expected := range map[time.Duration]bool{time.Second: false, 5 * time.Second: true} {
		synctest.Test(t, func(t *testing.T) {
			c := startHandoverCluster(t)
			c.stoppedCount.Store(1)
			time.AfterFunc(electionDuration, func() { c.movedCount.Store(handoverShardCount) })
			c.writeAllShards(t, 0)
			require.Equal(t, expected, c.attemptCounts[4].Load() > 0)
		})
	}
}

func TestLossOfThePrimarySiteCausesFewProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startHandoverCluster(t)
		c.stoppedCount.Store(3)
		time.AfterFunc(time.Second, func() { c.stoppedCount.Store(0) })
		start := time.Now()
		c.writeAllShards(t, 0)
		require.Less(t, time.Since(start), 2*time.Second)
		require.Less(t, c.attemptCounts[4].Load()+c.attemptCounts[5].Load(), int64(20), "a probe every 25 ms makes over 40")
	})
}
