package daemon

import (
	"os"
	"runtime"
)

// minProcessorCount is the lowest default GOMAXPROCS of a storage node. A flush, a compaction and a catch-up read can
// run together, and Go neither polls the network nor preempts them for 10 ms. With a spare thread the kernel
// schedules instead, and it prefers the thread that has slept (journal/catch-up-latency.md).
const minProcessorCount = 4

// raiseProcessorCount applies minProcessorCount, unless the operator has set GOMAXPROCS.
func raiseProcessorCount() {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) < minProcessorCount {
		runtime.GOMAXPROCS(minProcessorCount)
	}
}

// maxProxyProcessorCount is the highest default GOMAXPROCS of a proxy. A call passes through several goroutines, and
// with many idle processors each step wakes a thread and misses the cache (journal/proxy.md).
const maxProxyProcessorCount = 4

// limitProcessorCount applies maxProxyProcessorCount, unless the operator has set GOMAXPROCS.
func limitProcessorCount() {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > maxProxyProcessorCount {
		runtime.GOMAXPROCS(maxProxyProcessorCount)
	}
}
