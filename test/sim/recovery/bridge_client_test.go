package recovery

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/router"
	"github.com/puvela/twinkv/test/sim"
)

// responseFunc implements command.Responder. It receives a copy of the response.
type responseFunc func(*command.Response)

func (f *responseFunc) Respond(_ uint64, response *command.Response) {
	copied := *response
	copied.Page.Items = slices.Clone(response.Page.Items)
	(*f)(&copied)
}

// submitRequest calls done unless the node stops first.
func submitRequest(p *sim.Process, request command.Request, done responseFunc) {
	request.Responder = &done
	p.Call(func() { p.GetNode().SubmitRequests(request) })
}

// connectClient returns the production client with simulated connections.
func (b *bridge) connectClient(context.Context, client.Options) (*client.Client, error) {
	var requestRouter *router.Router
	setTopology := func() { requestRouter.SetTopology(b.cluster.GetTopology(), b.cluster.Options.Settings.MaxWriteStall) }
	requestRouter = router.New(router.Options{
		Environment: routerEnvironment{b}, ConnectionsPerNode: 1, MaxPendingSize: math.MaxInt64,
		RequestRefresh: func(base.NodeID) { b.postCall("topology", setTopology) },
	})
	b.awaitCall("topology", setTopology)
	return client.NewEmbedded(requestRouter), nil
}

// routerEnvironment implements router.Environment on the clock of the bubble.
type routerEnvironment struct{ bridge *bridge }

func (routerEnvironment) GetTime() time.Duration                         { return time.Since(sim.StartTime) }
func (routerEnvironment) DrawDuration(limit time.Duration) time.Duration { return limit / 2 }
func (routerEnvironment) WaitForConnections()                            {}

func (routerEnvironment) StartTimer(delay time.Duration, action func()) router.Timer {
	return time.AfterFunc(delay, action)
}

func (e routerEnvironment) OpenConnection(target topology.Node, _ base.ClusterID, handler router.ConnectionHandler) router.Connection {
	c := &routerConnection{bridge: e.bridge, process: e.bridge.cluster.GetProcess(target.ID), handler: handler}
	c.postEvent("", func() {})
	return c
}

// routerConnection implements router.Connection.
type routerConnection struct {
	bridge  *bridge
	process *sim.Process
	handler router.ConnectionHandler
	// Only the simulation's goroutine uses these.
	isEstablished, isClosed bool
}

// postEvent calls run after the handshake, unless the connection has been closed.
func (c *routerConnection) postEvent(sortKey string, run func()) {
	c.bridge.postCall(fmt.Sprint("stream ", c.process, sortKey), func() {
		if !c.isEstablished {
			c.isEstablished = true
			c.handler.HandleHandshake(nil)
		}
		if !c.isClosed {
			run()
		}
	})
}

func (c *routerConnection) SendRequest(request command.Request) {
	c.postEvent(fmt.Sprint(request.Shard, string(request.Query.Key), string(request.Command)), func() {
		if !c.process.IsRunning() || c.bridge.isKilled {
			c.Abort(errNodeStopped)
			return
		}
		request.Command = c.bridge.replaceRandomIDs(request.Command)
		respond := func(response *command.Response) {
			c.postEvent("response", func() { c.handler.Respond(request.Tag, response) })
		}
		switch _, isCancellation := request.Query.GetCanceledTag(); {
		case isCancellation: // The stream server answers it, so it reaches no shard.
			c.bridge.canceledScanCount++
			respond(&command.Response{})
		case request.Query.IsNodeScan():
			c.scanShards(request, request.Query.Scope.Shards, command.Page{}, respond)
		default:
			submitRequest(c.process, request, respond)
		}
	})
}

// scanShards adds the keys of shards to page, as the stream server does for a scan without a tag.
func (c *routerConnection) scanShards(request command.Request, shards []base.ShardID, page command.Page, done responseFunc) {
	scope := request.Query.GetScope()
	request.Shard, request.Query.Scope = shards[0], &command.ScanScope{First: scope.First, Last: scope.Last}
	request.Query.Limit = min(request.Query.Limit, command.MaxPageItemCount)
	submitRequest(c.process, request, func(response *command.Response) {
		page.Items, page.HasMore = append(page.Items, response.Page.Items...), page.HasMore || response.Page.HasMore
		if response.Code != command.CodeOK {
			page.RefusedShards = append(page.RefusedShards, shards[0])
		}
		if len(shards) > 1 {
			c.postEvent("scan", func() { c.scanShards(request, shards[1:], page, done) })
			return
		}
		slices.SortFunc(page.Items, func(a, b command.Item) int { return slices.Compare(a.Key, b.Key) })
		if len(page.Items) > request.Query.Limit {
			page.Items, page.HasMore = page.Items[:request.Query.Limit], true
		}
		response.Code, response.Page = command.CodeOK, page
		done(response)
	})
}

func (*routerConnection) SendPing()          {}
func (*routerConnection) CheckSilence() bool { return false }

func (c *routerConnection) Abort(cause error) {
	c.postEvent("abort", func() {
		c.isClosed = true
		c.handler.HandleClose(cause)
	})
}
