package partition

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
)

// Outside sync, a primary node is also a prompt voter and a third voter, and it archives or sends a backlog. Its commits
// need no round trip to the other site, so it spends the saved latency on longer rounds, whose frames, syncs and socket
// reads leave the processor time for that work (journal/design/async-cost.md).

const (
	// outageIntervalPerWrite applies to each write of the last second, so that a light load waits for no round.
	outageIntervalPerWrite = time.Microsecond
	// outageLatencyShare of the node's usual p99 in sync bounds the interval.
	outageLatencyShare     = 0.5
	maxOutageRoundInterval = lazyDelay / 2
)

// computeOutageRoundInterval returns the least interval of rounds in mode, for a node with writeRate writes per second.
func computeOutageRoundInterval(mode base.Mode, writeRate int, usualLatency time.Duration) time.Duration {
	if mode == base.ModeSync {
		return 0
	}
	return min(time.Duration(writeRate)*outageIntervalPerWrite, time.Duration(outageLatencyShare*float64(usualLatency)), maxOutageRoundInterval)
}
