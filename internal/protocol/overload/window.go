package overload

import (
	"time"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
)

const (
	// minWindowSize is the number of requests that a node without a measured throughput may run.
	minWindowSize = 1024
	// A tick that is more than maxTickDelay late shows a shortage of CPU, which stops the growth of the window for
	// growthPauseDuration.
	maxTickDelay        = 10 * time.Millisecond
	growthPauseDuration = 500 * time.Millisecond
)

// concurrencyWindow bounds the requests that a node runs at once, without refusing any. The others wait in front of the
// event loop, where they cost no CPU time. Overload takes over a second to recognize. If every request of that time ran
// at once, single iterations of the loop would outlast the failure timeouts, here and at the followers.
//
// The window holds the completions of targetQueueDelay. While ticks are on time, requests may be waiting for something
// other than the CPU, and the window is also at least twice the running requests.
type concurrencyWindow struct {
	// size is zero before the first resize, and NoLimit during a failover.
	size                   int
	lastTickAt, lateTickAt env.Instant
	// blockedCount is the number of running requests that may belong to blocked shards. The window has minWindowSize more.
	blockedCount int
	// progressAt is the last update at which a request had completed, or the window had room.
	progressAt env.Instant
}

func (w *concurrencyWindow) observeTick(now env.Instant) {
	if now.Sub(w.lastTickAt) > timing.TickInterval+maxTickDelay {
		w.lateTickAt = now
	}
	w.lastTickAt = now
}

// updateSize takes throughput in completions per second. During a failover, the requests that wait for the failed peer
// must not exclude those of other shards.
func (w *concurrencyWindow) updateSize(now env.Instant, throughput float64, runningCount int, isFailingOver bool) {
	w.size = int(throughput * targetQueueDelay.Seconds())
	if isFailingOver {
		w.size = NoLimit
	} else if now.Sub(w.lateTickAt) >= growthPauseDuration {
		w.size = max(w.size, 2*runningCount)
	}
}

// updateBlockedCount must follow updateSize. The writes of a shard can stay blocked long after a failover, or without one.
// So all running requests count as blocked during a failover, and after a full window has completed none for rampTime.
func (w *concurrencyWindow) updateBlockedCount(now env.Instant, runningCount, completedCount int, isFailingOver bool) {
	w.blockedCount = min(w.blockedCount, runningCount)
	if completedCount > 0 || runningCount < w.getSize(0) || w.progressAt == 0 {
		w.progressAt = now
	}
	if isFailingOver || now.Sub(w.progressAt) >= rampTime {
		w.blockedCount, w.progressAt = runningCount, now
	}
}

// getSize counts the completions since updateSize, so that a burst on an idle node does not wait for the next one.
func (w *concurrencyWindow) getSize(recentCompletionCount int) int {
	return max(w.size, w.blockedCount+minWindowSize+recentCompletionCount)
}
