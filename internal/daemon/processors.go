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
