package sim

import (
	"context"
	"math"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/net/router"
)

// maxRefreshDelay bounds the time that a RoutedClient takes to fetch the topology.
const maxRefreshDelay = 250 * time.Millisecond

// RoutedClient runs operations through the production client's router, and checks each outcome against the
// attempts that the nodes received. It is the router's Environment.
type RoutedClient struct {
	cluster *Cluster
	Router  *router.Router
	// pending is the latest call. The client runs one at a time.
	pending *routedCall
	// delivering is the attempt whose response the router is handling, or nil.
	delivering *Attempt
	// generation is the highest one in an accepted response.
	generation   base.Generation
	isRefreshing bool
	isStopped    bool
	// LossRate is the probability that a message from a node breaks its connection.
	LossRate float64
}

func (c *Cluster) NewRoutedClient() *RoutedClient {
	r := &RoutedClient{cluster: c, LossRate: responseLossRate}
	r.Router = router.New(router.Options{
		Environment: r, RequestRefresh: r.RequestRefresh, ConnectionsPerNode: 1 + c.Random.IntN(2), MaxPendingSize: math.MaxInt64,
	})
	r.RequestRefresh(0)
	return r
}

// RequestRefresh fetches the topology of source, or of a random node, which may be outdated or stopped.
func (r *RoutedClient) RequestRefresh(source base.NodeID) {
	if r.isRefreshing {
		return
	}
	c := r.cluster
	r.isRefreshing = true
	c.Schedule(c.DrawDuration(0, maxRefreshDelay), func() {
		r.isRefreshing = false
		p := DrawItem(c, c.GetNodes())
		if source != 0 {
			p = c.GetProcess(source)
		}
		if node := p.GetNode(); node != nil && node.GetTopology() != nil {
			r.Router.SetTopology(node.GetTopology(), c.Options.Settings.MaxWriteStall)
		}
	})
}

// StopRouter cancels the pending call. No request reaches a node afterwards.
func (r *RoutedClient) StopRouter() {
	r.isStopped = true
	if r.pending != nil {
		r.pending.Cancel(context.Canceled)
	}
	r.Router.Close()
}

// SubmitOperation calls done once the router has finished operation, successfully or not.
func (r *RoutedClient) SubmitOperation(operation *Operation, done func()) {
	c := r.cluster
	if r.Router.GetTopology() == nil {
		r.RequestRefresh(0)
		done()
		return
	}
	call := &routedCall{client: r, operation: operation, done: done}
	call.Request, call.Handler = operation.Request, call
	call.Request.Responder = call
	r.pending = call
	r.Router.Submit(&call.Call)
	c.Schedule(c.Options.Settings.MaxWriteStall, func() {
		if !call.isFinished {
			c.Failf("I10: the router did not finish within MaxWriteStall: %s", operation)
		}
	})
}

// routedCall is one Operation in a router.
type routedCall struct {
	router.Call
	// Responder is never called. It lets Call.Request, of which a connection gets copies, refer to the routedCall.
	command.Responder
	client     *RoutedClient
	operation  *Operation
	done       func()
	isFinished bool
	// isNotApplied is set once the router has stated that no attempt of the write is, or will be, in a log.
	isNotApplied bool
}

// Finish implements router.Handler.
func (call *routedCall) Finish(outcome router.Outcome) {
	r, c := call.client, call.client.cluster
	if call.isFinished {
		c.Failf("I10: the router finished twice: %s", call.operation)
	}
	call.isFinished = true
	isSuccess := outcome.Err == nil && outcome.Response.Code == command.CodeOK
	if call.operation.IsWrite() && !outcome.MayBeAppended {
		call.isNotApplied = !isSuccess
		for _, attempt := range call.operation.Attempts {
			isAccepted := isSuccess && attempt == r.delivering
			if !isAccepted && (attempt.Response == nil || attempt.Entry.Index != 0) {
				c.Failf("I10: the router excluded an append, but %s has entry=%v or may append one: %s",
					attempt.Process, attempt.Entry, call.operation)
			}
		}
	}
	switch {
	case isSuccess && outcome.Response.Generation < r.generation:
		c.Failf("the router accepted generation=%d after %d: %s", outcome.Response.Generation, r.generation, call.operation)
	case isSuccess:
		r.generation = outcome.Response.Generation
		c.CompleteOperation(r.delivering)
		c.Counts["routed success"]++
	case call.operation.Request.Timeout > 0:
		c.Counts["routed failure with a short timeout"]++
	case outcome.MayBeAppended:
		c.Counts["routed outcome-unknown"]++
	default:
		c.Counts["routed not-applied"]++
	}
	call.done()
}
