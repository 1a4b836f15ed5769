package daemon

import (
	"os"
	"runtime"

	"github.com/puvela/twinkv/internal/daemon/loop"
)

// minProcessorCount is the lowest default GOMAXPROCS of a storage node. A flush, a compaction and a catch-up read can
// run together, and Go neither polls the network nor preempts them for 10 ms. With a spare thread the kernel
// schedules instead, and it prefers the thread that has slept (journal/design/catch-up-latency.md).
const minProcessorCount = 4

// raiseProcessorCount applies minProcessorCount, unless the operator has set GOMAXPROCS.
func raiseProcessorCount() {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) < minProcessorCount {
		runtime.GOMAXPROCS(minProcessorCount)
	}
}

// maxProxyProcessorCount is the highest default GOMAXPROCS of a proxy. A call passes through several goroutines, and
// with many idle processors each step wakes a thread and misses the cache (journal/design/proxy.md).
const maxProxyProcessorCount = 4

// limitProcessorCount applies maxProxyProcessorCount, unless the operator has set GOMAXPROCS.
func limitProcessorCount() {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > maxProxyProcessorCount {
		runtime.GOMAXPROCS(maxProxyProcessorCount)
	}
}

// minParallelFlushProcessorCount leaves the event loop a processor beside a parallel flush, which takes up to five.
const minParallelFlushProcessorCount = 8

// chooseFlushRunner returns the engine.Options.RunParallel of a storage node.
func chooseFlushRunner() func(count int, work func(index int)) {
	if runtime.GOMAXPROCS(0) < minParallelFlushProcessorCount {
		return nil
	}
	return loop.RunOnGoroutines
}
