// Package timing defines the protocol timeouts of all processes as multiples of four base intervals.
//
// A timeout belongs here if another component relies on its value. Batching delays, pacing and log rate limits
// concern one component, and stay in its package. No safety invariant depends on a value in this package: a
// wrong one costs availability, or breaks the bound on the write stall. timing_test.go states each ordering.
package timing

import "time"

// The base intervals.
const (
	// TickInterval is the resolution of the timers of a storage node and of a controller. It is also the
	// period of the controller leader's heartbeats and decisions.
	TickInterval = 50 * time.Millisecond
	// HeartbeatInterval is the period of heartbeats between two storage nodes that share a shard.
	HeartbeatInterval = 2 * TickInterval
	// ReportInterval is the longest time between two reports of a storage node to the controller.
	ReportInterval = 5 * TickInterval
	// FailoverInterval is the time in which a Raft group detects the failure of its leader and elects another.
	FailoverInterval = 10 * HeartbeatInterval
)
