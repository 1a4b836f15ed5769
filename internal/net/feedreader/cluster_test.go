package feedreader

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sync/semaphore"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/feed"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/net/router"
	"github.com/puvela/twinkv/internal/net/router/streamdriver"
	"github.com/puvela/twinkv/internal/net/stream"
)

const (
	testShardCount             = 16
	learnerID      base.NodeID = 4
	// statusSilent makes a testNode ignore a read.
	statusSilent feed.Status = 255
)

func makeSnapshot(epoch base.Epoch) base.Snapshot {
	return base.Snapshot{Cluster: 1, Generation: 1, Epoch: epoch}
}

// testCluster is four nodes that each have every shard, behind in-memory connections.
type testCluster struct {
	t        *testing.T
	router   *router.Router
	topology *topology.Topology
	// readTimeout ends readFeed.
	readTimeout time.Duration

	// mutex guards the fields below, and is held during the functions.
	mutex sync.Mutex
	// Each epoch from 1 to below lastEpoch has a snapshot after it.
	lastEpoch, safeEpoch base.Epoch
	logs                 map[base.ShardID][]loggedItem
	transferCount        int
	adjustBounds         func(feed.BoundsRequest, *feed.Bounds)
	// onlyServingNode, unless it is zero, is the only one that lists snapshots.
	onlyServingNode base.NodeID
	getStatus       func(base.NodeID, base.ShardID) feed.Status
	readCounts      map[base.NodeID]int
	dialErrors      map[base.NodeID]error
	connections     map[base.NodeID]net.Conn
}

type loggedItem struct {
	epoch base.Epoch
	feed.Item
}

type testNode struct {
	*testCluster
	id base.NodeID
}

// runCluster runs test on a simulated clock.
func runCluster(t *testing.T, test func(*testing.T, *testCluster)) {
	runClusterWithShards(t, testShardCount, test)
}

func runClusterWithShards(t *testing.T, shardCount int, test func(*testing.T, *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{
			t: t, readTimeout: time.Minute, lastEpoch: 1, safeEpoch: base.MaxEpoch - 1, readCounts: map[base.NodeID]int{}, logs: map[base.ShardID][]loggedItem{},
			topology:   &topology.Topology{ClusterID: 1, Generation: 1, Layouts: slices.Repeat([]topology.Layout{{1, 2, 3, learnerID}}, shardCount)},
			dialErrors: map[base.NodeID]error{}, connections: map[base.NodeID]net.Conn{},
			adjustBounds: func(feed.BoundsRequest, *feed.Bounds) {},
			getStatus:    func(base.NodeID, base.ShardID) feed.Status { return feed.StatusOK },
		}
		servers := map[base.NodeID]*stream.Server{}
		for _, id := range c.topology.Layouts[0] {
			c.topology.Nodes = append(c.topology.Nodes, topology.Node{ID: id, Role: topology.RoleStorage})
			servers[id] = stream.NewServer(testNode{c, id}, semaphore.NewWeighted(1<<30))
			t.Cleanup(servers[id].Close)
		}
		c.router = router.New(router.Options{
			Environment: streamdriver.New(func(_ context.Context, node topology.Node) (net.Conn, error) {
				c.mutex.Lock()
				defer c.mutex.Unlock()
				if err := c.dialErrors[node.ID]; err != nil {
					return nil, err
				}
				clientEnd, serverEnd := net.Pipe()
				c.connections[node.ID] = serverEnd
				servers[node.ID].AddConnection(serverEnd)
				return clientEnd, nil
			}),
			RequestRefresh: func(base.NodeID) {}, ConnectionsPerNode: 1, MaxPendingSize: 1 << 30,
		})
		c.router.SetTopology(c.topology, 10*time.Second)
		t.Cleanup(c.router.Close)
		test(t, c)
	})
}

// setDialError closes the connection to node, and fails the further ones.
func (c *testCluster) setDialError(node base.NodeID, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.dialErrors[node] = err; c.connections[node] != nil {
		_ = c.connections[node].Close()
	}
}

// addEpoch adds count transactions that each write a key in two shards, a third of them in shard 0, and then a snapshot.
func (c *testCluster) addEpoch(count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for range count {
		c.transferCount++
		home := min(c.transferCount%3, 1) * (c.transferCount % 13)
		header := feed.Header{
			Attempt: transaction.AttemptID{Term: 1, Sequence: uint64(c.transferCount), Home: base.ShardID(home)}, CommitEpoch: c.lastEpoch, PartCount: 2,
		}
		for _, shard := range []base.ShardID{base.ShardID(home), base.ShardID(home+1+c.transferCount%7) % testShardCount} {
			write := feed.Write{Key: fmt.Appendf(nil, "%d/%d", shard, c.transferCount), Value: make([]byte, 100)}
			c.logs[shard] = append(c.logs[shard], loggedItem{c.lastEpoch, feed.Item{HasHeader: true, IsPart: true, Header: header, Write: write}})
			header.PartCount = 0
		}
	}
	c.lastEpoch++
}

func (n testNode) GetTopology() *topology.Topology { return n.topology }

func (n testNode) SubmitRequests(requests []command.Request) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, request := range requests {
		var page command.Page
		switch request.Query.Kind {
		case command.QueryFeedBounds:
			page = n.listBounds(&request.Query)
		case command.QueryFeedRead:
			page = n.readShards(&request.Query)
		default:
			page = command.MakeSnapshotPage(makeSnapshot(n.lastEpoch))
		}
		if len(page.Items) > 0 {
			request.Responder.Respond(request.Tag, &command.Response{Generation: 1, Page: page})
		}
	}
}

func (n testNode) listBounds(query *command.Query) command.Page {
	request, err := feed.DecodeBoundsRequest(query)
	assert.NoError(n.t, err)
	bounds := feed.Bounds{Generation: 1, SafeEpoch: n.safeEpoch}
	for epoch := request.After.Epoch + 1; epoch <= n.lastEpoch && (request.IncludesSingleSite || epoch <= n.safeEpoch); epoch++ {
		bounds.Snapshots = append(bounds.Snapshots, makeSnapshot(epoch))
	}
	if n.onlyServingNode != 0 && n.onlyServingNode != n.id {
		bounds.Status = feed.StatusUnavailable
	}
	n.adjustBounds(request, &bounds)
	return bounds.MakePage()
}

func (n testNode) readShards(query *command.Query) command.Page {
	request, err := feed.DecodeReadRequest(query)
	assert.NoError(n.t, err)
	n.readCounts[n.id]++
	page := make(feed.Page, min(len(request.Shards), testShardCount/2))
	pageSize := 0
	for pageIndex := range page {
		if pageSize >= feed.MaxPageSize {
			return page[:pageIndex].MakePage()
		}
		shard, result := request.Shards[pageIndex], &page[pageIndex]
		if result.Status = n.getStatus(n.id, shard.Shard); result.Status == statusSilent {
			return command.Page{}
		}
		log := n.logs[shard.Shard]
		for index := int(shard.Position.Index); result.Status == feed.StatusOK && index < len(log) && log[index].epoch < request.To.Epoch; index++ {
			if len(result.Items) >= min(request.ShardSizeLimit, feed.MaxPageSize-pageSize) {
				result.Next.Index = base.LogIndex(index)
				break
			}
			if log[index].epoch >= request.From.Epoch {
				result.Items = log[index].AppendTo(result.Items)
			}
		}
		pageSize += len(result.Items)
	}
	return page.MakePage()
}

// readFeed returns the events up to the first error, or up to c.readTimeout without one. observe runs after each Reader.Poll.
func (c *testCluster) readFeed(options Options, observe func(*Reader, []Event)) (events []Event, err error) {
	wakeups := make(chan struct{}, 1<<10)
	options.Wake = func() { wakeups <- struct{}{} }
	reader := New(c.router, options)
	defer reader.Close()
	for deadline := time.Now().Add(c.readTimeout); time.Now().Before(deadline); <-wakeups {
		polled, err := reader.Poll()
		if events = append(events, polled...); observe != nil {
			observe(reader, polled)
		}
		if err != nil {
			return events, err
		}
	}
	return events, nil
}

// readAll reads from the first snapshot to the last one.
func (c *testCluster) readAll(options Options, observe func(*Reader, []Event)) ([]Event, error) {
	options.Start, options.Until = Cursor{Snapshot: makeSnapshot(1)}, makeSnapshot(c.lastEpoch)
	return c.readFeed(options, observe)
}
