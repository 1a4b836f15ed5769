package daemon

import (
	"context"
	"slices"

	"google.golang.org/grpc"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/daemon/loop"
	"github.com/puvela/twinkv/internal/net/stream"
	"github.com/puvela/twinkv/internal/node"
	"github.com/puvela/twinkv/internal/server"
	"github.com/puvela/twinkv/internal/server/admin"
	"github.com/puvela/twinkv/internal/server/dashboard"
	"github.com/puvela/twinkv/internal/server/hotspot"
	"github.com/puvela/twinkv/internal/server/metrics"
)

// backend implements server.Backend: it carries requests from the listeners to the node's thread.
type backend struct {
	*node.Node
	loop    *loop.Loop
	admin   *admin.Service
	sampler *hotspot.Sampler
	// drain is drainRequests, bound once.
	drain func()

	queue *requestQueue
	// spare and frames belong to the node's thread. frames wait for Advance.
	spare  []command.Request
	frames [][]byte
}

// nodeThread implements admin.Thread.
type nodeThread struct{ *loop.Loop }

func (t nodeThread) Await(ctx context.Context, start func(done func())) error {
	_, err := loop.Await(ctx, t.Loop, func(done func(struct{})) { start(func() { done(struct{}{}) }) })
	return err
}

// newBackend samples requests until ctx ends.
func (p *Process) newBackend(ctx context.Context, machineLoop *loop.Loop, machine *node.Node) *backend {
	b := &backend{Node: machine, loop: machineLoop, queue: newRequestQueue()}
	b.sampler = hotspot.StartSampler(ctx, b.getShardCount)
	b.drain = b.drainRequests
	b.admin = admin.NewService(nodeThread{machineLoop}, machine, admin.Options{
		ReadThreadTime: admin.ReadThreadTime,
		Self:           p.Self.Node, Peers: p.getEndpoints(), Sampler: b.sampler,
	})
	return b
}

func (b *backend) getShardCount() int {
	if current := b.GetTopology(); current != nil {
		return len(current.Layouts)
	}
	return 0
}

func (p *Process) startServer(b *backend) (*server.Server, error) {
	return server.Start(server.Options{
		Self: p.Self.Node, Backend: b, Memory: p.memory, Poller: b.loop.GetPoller(), Credentials: p.Credentials, Logger: p.Logger, HandleFailure: b.loop.Stop,
		Dashboard: dashboard.New(b.admin), Gatherer: metrics.NewNodeRegistry(b),
		RegisterServices: func(grpcServer *grpc.Server) { b.admin.RegisterServices(b.admin.AddVersionCheck(grpcServer), p.Logger) },
	})
}

func (b *backend) SubmitRequests(requests []command.Request) {
	b.sampler.ObserveRequests(requests)
	refused, needsTake := b.queue.addRequests(requests)
	b.refuseRequests(refused)
	if needsTake {
		b.loop.Submit(b.drain)
	}
}

// ReceiveFrame implements env.Machine. It delays the foreground lane until Advance, so that the frames of one iteration of
// the loop share a parallel step.
func (b *backend) ReceiveFrame(lane env.Lane, frame []byte) {
	if lane == env.LaneForeground {
		b.frames = append(b.frames, frame)
	} else {
		b.Node.ReceiveFrame(lane, frame)
	}
}

// Advance implements env.Machine.
func (b *backend) Advance() env.Instant {
	if len(b.frames) > 0 {
		b.ReceiveFrames(b.frames...)
		b.frames = slices.Delete(b.frames, 0, len(b.frames))
	}
	deadline := b.Node.Advance()
	b.updateQueueLimits()
	return deadline
}

// updateQueueLimits passes the node's limits to the queue, and the queue's refusals to the node.
func (b *backend) updateQueueLimits() {
	// If the throughput falls, the queue can outlast the deadlines of its writes, whose outcomes would then be unknown.
	for _, request := range b.queue.takeExpiredWrites(b.loop.GetInstant(), b.GetSettings().MaxWriteStall/2) {
		b.refuseRequests([]*command.Request{&request})
	}
	writes, reads, needsTake := b.queue.setAllowances(b.GetAllowances())
	b.ObserveBacklogs(writes, reads)
	if needsTake {
		b.loop.Post(b.drain)
	}
}

func (b *backend) refuseRequests(refused []*command.Request) {
	for _, request := range refused {
		// A client throttles its reads only after a refusal that has a generation.
		request.Responder.Respond(request.Tag, &command.Response{Code: command.CodeOverloaded, Generation: b.GetTopology().Generation})
	}
}

func (b *backend) drainRequests() {
	requests, needsTake := b.queue.takeRequests(b.spare)
	if needsTake {
		b.loop.Post(b.drain)
	}
	b.Node.SubmitRequests(requests...)
	clear(requests)
	b.spare = requests
	b.updateQueueLimits()
}

var _ stream.StateReportStore = (*backend)(nil)

func (b *backend) StoreStateReport(ctx context.Context, report command.StateReport) error {
	return nodeThread{b.loop}.Await(ctx, func(done func()) { b.NoteClientState(report, done) })
}

func (b *backend) GetStatus(ctx context.Context) (*twinkvv1.Status, error) {
	return b.admin.GetStatus(ctx, &twinkvv1.GetStatusRequest{})
}
