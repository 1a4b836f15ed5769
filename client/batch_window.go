package client

import (
	"context"
	"time"

	"github.com/puvela/twinkv/internal/net/router"
)

// A leader cannot be told to drop a get, and other reads wait behind one of a large value. A batch therefore has a window
// of gets in flight, which bounds what it fetches after its cancellation or beyond MaxBatchResultSize.
const (
	initialGetWindowSize = 512
	// getWindowTimeout without a finished get doubles the window, because the gets of an unavailable shard can fill it.
	getWindowTimeout = 50 * time.Millisecond
)

// startGets passes each of gets to start in turn, until ctx ends. finished receives one value for each get that ends.
func startGets(ctx context.Context, gets []*router.Call, finished <-chan struct{}, start func(*router.Call)) {
	windowSize, pendingCount := initialGetWindowSize, 0
	for _, call := range gets {
		if pendingCount == windowSize {
			select {
			case <-finished:
				pendingCount--
			case <-time.After(getWindowTimeout):
				windowSize *= 2
			case <-ctx.Done():
				return
			}
		}
		pendingCount++
		start(call)
	}
}
