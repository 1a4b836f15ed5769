// Package streamdriver runs a router.Router in production: on the system clock, over stream connections.
package streamdriver

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/router"
	"github.com/puvela/twinkv/internal/net/stream"
)

// DialFunc connects to the stream address of target.
type DialFunc func(ctx context.Context, target topology.Node) (net.Conn, error)

// Driver is the router.Environment of one Router.
type Driver struct {
	stateReporter
	dial       DialFunc
	start      time.Time
	goroutines sync.WaitGroup
}

// New returns a Driver whose clock starts at zero.
func New(dial DialFunc) *Driver {
	d := &Driver{stateReporter: stateReporter{dial: dial, deliveries: map[*reportDelivery]struct{}{}}, dial: dial, start: time.Now()}
	d.closing, d.startClosing = context.WithCancel(context.Background())
	return d
}

// GetTime implements router.Environment.
func (d *Driver) GetTime() time.Duration { return time.Since(d.start) }

// DrawDuration implements router.Environment.
func (*Driver) DrawDuration(limit time.Duration) time.Duration { return rand.N(limit) }

// StartTimer implements router.Environment.
func (*Driver) StartTimer(delay time.Duration, action func()) router.Timer {
	return time.AfterFunc(delay, action)
}

// OpenConnection implements router.Environment.
func (d *Driver) OpenConnection(target topology.Node, clusterID base.ClusterID, handler router.ConnectionHandler) router.Connection {
	ctx, abort := context.WithCancelCause(context.Background())
	client := stream.NewClient()
	d.goroutines.Go(func() {
		socket, err := d.dial(ctx, target)
		if err == nil {
			context.AfterFunc(ctx, func() { _ = socket.Close() })
			err = stream.ExchangeHello(socket, clusterID)
		}
		// ctx keeps its first cause, so that of Abort takes precedence over the error that it provoked.
		if err == nil {
			handler.HandleHandshake(nil)
			d.retryDeliveries(target)
			abort(client.Run(socket, handler))
		} else {
			abort(err)
			handler.HandleHandshake(context.Cause(ctx))
		}
		handler.HandleClose(context.Cause(ctx))
	})
	return &connection{Client: client, abort: abort}
}

// WaitForConnections implements router.Environment.
func (d *Driver) WaitForConnections() {
	d.goroutines.Wait() // Only a response starts a delivery, so none starts after this.
	d.closeDeliveries()
}

// connection implements router.Connection.
type connection struct {
	*stream.Client
	abort context.CancelCauseFunc
}

func (c *connection) SendRequest(request command.Request) { c.Client.SendRequest(&request) }

func (c *connection) Abort(cause error) { c.abort(cause) }
