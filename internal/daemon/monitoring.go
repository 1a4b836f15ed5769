package daemon

import (
	"context"

	"github.com/puvela/twinkv/internal/daemon/loop"
	"github.com/puvela/twinkv/internal/node"
)

// GetMeasurements implements metrics.NodeSource.
func (b *backend) GetMeasurements(ctx context.Context) (node.Measurements, error) {
	return loop.Await(ctx, b.loop, func(done func(node.Measurements)) { done(b.CollectMeasurements()) })
}

// GetLeaderStates implements dashboard.Source.
func (b *backend) GetLeaderStates(ctx context.Context) ([]node.LeaderState, error) {
	return loop.Await(ctx, b.loop, func(done func([]node.LeaderState)) { done(b.ListLeaderStates()) })
}
