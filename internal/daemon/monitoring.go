package daemon

import (
	"context"
	"time"

	"github.com/puvela/twinkv/internal/daemon/loop"
	"github.com/puvela/twinkv/internal/node"
	"github.com/puvela/twinkv/internal/server/hotspot"
)

// GetMeasurements implements metrics.NodeSource.
func (b *backend) GetMeasurements(ctx context.Context) (node.Measurements, error) {
	return loop.Await(ctx, b.loop, func(done func(node.Measurements)) { done(b.CollectMeasurements()) })
}

// GetHotspots implements metrics.NodeSource.
func (b *backend) GetHotspots() hotspot.Report { return b.sampler.ComputeReport(time.Now()) }

// readinessTimeout is how long a probe waits for the machine's thread.
const readinessTimeout = 3 * time.Second

// IsReady implements server.Backend.
func (b *backend) IsReady() bool { return probeMachine(b.loop, b.CanServeRequests) }

// HasAvailableShard implements server.Backend.
func (b *backend) HasAvailableShard() bool { return probeMachine(b.loop, b.Node.HasAvailableShard) }

// probeMachine evaluates condition on the thread of a machine. It returns false if the thread does not answer.
func probeMachine(machineLoop *loop.Loop, condition func() bool) bool {
	ctx, cancel := context.WithTimeout(context.Background(), readinessTimeout)
	defer cancel()
	isReady, err := loop.Await(ctx, machineLoop, func(done func(bool)) { done(condition()) })
	return err == nil && isReady
}
