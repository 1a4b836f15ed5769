// Package servertest runs real servers on loopback ports in front of one shared store, in place of
// replicated nodes. A test decides who leads, intercepts responses, and silences nodes.
package servertest

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/poller/pollertest"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/server"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// ShardCount is the number of shards from Start. Each has the layout of nodes 1, 2, 3 and 4.
const ShardCount = 64

// Interceptor answers a request in place of a node. execute returns the response of a leader, after
// applying the request. A nil result leaves the request unanswered.
type Interceptor func(request *command.Request, execute func() *command.Response) *command.Response

// Scope is the part of testing.TB that a Cluster needs.
type Scope interface {
	require.TestingT
	Context() context.Context
	Cleanup(func())
}

// Cluster is a set of storage nodes.
type Cluster struct {
	// Nodes is indexed by NodeID less one.
	Nodes []*Node
	// Leader is the NodeID that executes requests. The others refuse them with it as the hint.
	Leader atomic.Uint32
	// Status is what every node reports.
	Status atomic.Pointer[twinkvv1.Status]
	// MaxWriteStall, unless zero, is the time.Duration that replaces the default setting.
	MaxWriteStall atomic.Int64

	scope Scope
	mutex sync.Mutex
	store *kv.Store
	index []base.LogIndex
}

// Node implements server.Backend.
type Node struct {
	ID base.NodeID
	// Addresses are those of the server itself. The topology names Proxy as the stream address.
	Addresses topology.Addresses
	Proxy     *Proxy
	Topology  atomic.Pointer[topology.Topology]
	// RequestCount counts the attempts that reached the node.
	RequestCount atomic.Int64
	// ReportedStateID is that of the latest state report.
	ReportedStateID atomic.Uint64

	cluster     *Cluster
	interceptor atomic.Pointer[Interceptor]
}

// Start returns a Cluster of four nodes that ends with the test. Node 1 leads.
func Start(t Scope) *Cluster {
	return StartWithLayouts(t, topology.SlotCount, slices.Repeat([]topology.Layout{{1, 2, 3, 4}}, ShardCount))
}

// StartWithLayouts is Start with a shard for each of layouts. The last two of the nodeCount nodes are in the secondary site.
func StartWithLayouts(t Scope, nodeCount base.NodeID, layouts []topology.Layout) *Cluster {
	store, err := kv.Open(engine.NewOverlayEngine(nil, kv.ListEngineKinds()), kv.Options{})
	require.NoError(t, err)
	c := &Cluster{scope: t, store: store, index: make([]base.LogIndex, len(layouts))}
	c.Leader.Store(1)
	c.Status.Store(&twinkvv1.Status{Mode: "sync", StateId: 1, ShardCount: uint32(len(layouts))})
	batch := store.NewBatch()
	for shard := range base.ShardID(len(layouts)) {
		require.NoError(t, batch.CreateShard(shard, raft.ImageMeta{}))
	}
	require.NoError(t, batch.Commit())
	initial := &topology.Topology{ClusterID: 7, Generation: 1, Version: 1, Layouts: layouts}
	for id := base.NodeID(1); id <= nodeCount; id++ {
		node := &Node{ID: id, cluster: c}
		const anyPort = "127.0.0.1:0"
		self := topology.Node{ID: id, Name: fmt.Sprint("node-", id), Role: topology.RoleStorage, Site: base.SiteID(id / (nodeCount - 1)),
			Addresses: topology.Addresses{Stream: anyPort, GRPC: anyPort, HTTP: anyPort}}
		started, err := server.Start(server.Options{Self: self, Backend: node, Poller: pollertest.Start(t), Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		t.Cleanup(started.Close)
		node.Addresses = started.GetAddresses()
		node.Proxy = startProxy(t, node.Addresses.Stream)
		self.Addresses = node.Addresses
		self.Addresses.Stream = node.Proxy.listener.Addr().String()
		initial.Nodes, c.Nodes = append(initial.Nodes, self), append(c.Nodes, node)
	}
	for _, node := range c.Nodes {
		node.Topology.Store(initial)
	}
	return c
}

// Connect returns a client that ends with the test. It defaults options.Endpoints to node 1.
func (c *Cluster) Connect(options client.Options) *client.Client {
	if options.Endpoints == nil {
		options.Endpoints = []string{c.Nodes[0].Addresses.GRPC}
	}
	connected, err := client.Connect(c.scope.Context(), options)
	require.NoError(c.scope, err)
	c.scope.Cleanup(connected.Close)
	return connected
}

// Intercept installs interceptor on the node. Nil removes it.
func (n *Node) Intercept(interceptor Interceptor) { n.interceptor.Store(&interceptor) }

// RefuseAll makes the node answer every request with code.
func (n *Node) RefuseAll(code command.Code) {
	n.Intercept(func(*command.Request, func() *command.Response) *command.Response {
		return &command.Response{Code: code}
	})
}

// SubmitRequests implements server.Backend.
func (n *Node) SubmitRequests(requests []command.Request) {
	for _, request := range requests {
		n.RequestCount.Add(1)
		execute := func() *command.Response { return n.cluster.executeRequest(&request) }
		response := &command.Response{Code: command.CodeNotLeader, Leader: base.NodeID(n.cluster.Leader.Load())}
		if interceptor := n.interceptor.Load(); interceptor != nil && *interceptor != nil {
			response = (*interceptor)(&request, execute)
		} else if response.Leader == n.ID {
			response = execute()
		}
		if response != nil {
			current := n.GetTopology()
			response.Generation, response.TopologyVersion = current.Generation, current.Version
			response.RecoveryToken = recoverytoken.ComputeToken(current)
			response.StateID = max(response.StateID, base.InitialStateID)
			request.Responder.Respond(request.Tag, response)
		}
	}
}

func (c *Cluster) executeRequest(request *command.Request) *command.Response {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if request.Command == nil {
		page, err := c.store.Query(request.Shard, &request.Query)
		assert.NoError(c.scope, err)
		return &command.Response{Page: page}
	}
	c.index[request.Shard]++
	entry := raft.Entry{Index: c.index[request.Shard], Term: 1, Kind: raft.EntryNormal, Time: uint32(time.Now().Unix()), Data: request.Command}
	batch, results := c.store.NewBatch(), make([]command.Result, 1)
	assert.NoError(c.scope, batch.Apply(request.Shard, []raft.Entry{entry}, results))
	assert.NoError(c.scope, batch.Commit())
	return &command.Response{Result: results[0], BothSites: true}
}

// StoreStateReport implements stream.StateReportStore.
func (n *Node) StoreStateReport(_ context.Context, report command.StateReport) error {
	n.ReportedStateID.Store(uint64(report.StateID))
	return nil
}

// GetTopology implements server.Backend.
func (n *Node) GetTopology() *topology.Topology { return n.Topology.Load() }

// GetSettings implements server.Backend.
func (n *Node) GetSettings() topology.Settings {
	settings := topology.MakeDefaultSettings()
	settings.MaxWriteStall = cmp.Or(time.Duration(n.cluster.MaxWriteStall.Load()), settings.MaxWriteStall)
	return settings
}

// GetStatus implements server.Backend.
func (n *Node) GetStatus(context.Context) (*twinkvv1.Status, error) {
	return n.cluster.Status.Load(), nil
}

// IsServing implements server.Backend.
func (n *Node) IsServing() bool { return n.IsReady() }

// IsRemoved implements server.Backend.
func (*Node) IsRemoved() bool { return false }

// IsReady implements server.Backend.
func (n *Node) IsReady() bool { return n.GetTopology() != nil }

// HasAvailableShard implements server.Backend.
func (n *Node) HasAvailableShard() bool { return n.cluster.Leader.Load() == uint32(n.ID) }
