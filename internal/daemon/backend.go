package daemon

import (
	"context"
	"sync"

	"google.golang.org/grpc"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/daemon/loop"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/net/stream"
	"github.com/puvela/twinkv/internal/node"
	"github.com/puvela/twinkv/internal/node/agent"
	"github.com/puvela/twinkv/internal/ops/backup"
	"github.com/puvela/twinkv/internal/ops/backup/backuppb"
	"github.com/puvela/twinkv/internal/ops/verify"
	"github.com/puvela/twinkv/internal/ops/verify/verifypb"
	"github.com/puvela/twinkv/internal/server"
	"github.com/puvela/twinkv/internal/server/admin"
	"github.com/puvela/twinkv/internal/server/dashboard"
	"github.com/puvela/twinkv/internal/server/failoverrpc"
	"github.com/puvela/twinkv/internal/server/metrics"
)

// maxQueuedRequestCount bounds the requests that wait for the node's thread.
const maxQueuedRequestCount = 1 << 16

// backend implements server.Backend: it carries requests from the listeners to the node's thread.
type backend struct {
	*node.Node
	loop  *loop.Loop
	admin *admin.Service
	// drain is drainRequests, bound once.
	drain func()

	mutex  sync.Mutex
	queued []command.Request
	// spare belongs to the node's thread.
	spare []command.Request
}

func (p *Process) startServer(machineLoop *loop.Loop, machine *node.Node) (*server.Server, error) {
	b := &backend{Node: machine, loop: machineLoop}
	b.drain = b.drainRequests
	b.admin = admin.NewService(func(ctx context.Context, function func(*agent.Agent)) error {
		return machineLoop.Call(ctx, func() { function(machine.GetAgent()) })
	})
	return server.Start(server.Options{
		Self: p.Self.Node, Backend: b, Credentials: p.Credentials, Logger: p.Logger,
		Dashboard: dashboard.New(b.admin), Gatherer: metrics.NewNodeRegistry(b),
		RegisterServices: func(grpcServer *grpc.Server) {
			b.admin.Register(grpcServer)
			failoverrpc.RegisterService(grpcServer, p.Logger, func(ctx context.Context, request *failoverpb.Request) (failover.Reply, error) {
				return loop.Await(ctx, machineLoop, func(done func(failover.Reply)) { machine.SubmitRecovery(request, done) })
			})
			backuppb.RegisterBackupServer(grpcServer, &backup.Service{Loop: machineLoop, Node: machine})
			verifypb.RegisterVerifierServer(grpcServer, &verify.Service{Loop: machineLoop, Node: machine})
		},
	})
}

func (b *backend) SubmitRequests(requests []command.Request) {
	b.mutex.Lock()
	queuedCount := len(b.queued)
	if queuedCount < maxQueuedRequestCount {
		b.queued = append(b.queued, requests...)
	}
	b.mutex.Unlock()
	if queuedCount == 0 {
		b.loop.Submit(b.drain)
	}
	if queuedCount >= maxQueuedRequestCount {
		for i := range requests {
			requests[i].Responder.Respond(requests[i].Tag, &command.Response{Code: command.CodeOverloaded})
		}
	}
}

func (b *backend) drainRequests() {
	b.mutex.Lock()
	requests := b.queued
	b.queued = b.spare[:0]
	b.mutex.Unlock()
	b.Node.SubmitRequests(requests...)
	clear(requests)
	b.spare = requests
}

var _ stream.StateReportStore = (*backend)(nil)

func (b *backend) StoreStateReport(ctx context.Context, report command.StateReport) error {
	_, err := loop.Await(ctx, b.loop, func(done func(struct{})) { b.NoteClientState(report, func() { done(struct{}{}) }) })
	return err
}

func (b *backend) GetStatus(ctx context.Context) (*twinkvv1.Status, error) {
	return b.admin.GetStatus(ctx, &twinkvv1.GetStatusRequest{})
}
