package node

import (
	"time"

	"github.com/puvela/twinkv/internal/node/agent"
)

// WriteLatencyBounds are the upper bounds of the buckets of a LatencyHistogram.
var WriteLatencyBounds = [...]time.Duration{
	time.Millisecond, 2 * time.Millisecond, 3 * time.Millisecond, 5 * time.Millisecond, 7500 * time.Microsecond,
	10 * time.Millisecond, 20 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond, 250 * time.Millisecond,
	time.Second, 2500 * time.Millisecond, 5 * time.Second, 10 * time.Second,
}

// LatencyHistogram covers all writes since the process started.
type LatencyHistogram struct {
	// Counts is parallel to WriteLatencyBounds. Each write is in at most one bucket.
	Counts [len(WriteLatencyBounds)]uint64
	Sum    time.Duration
}

func (h *LatencyHistogram) addSample(latency time.Duration) {
	h.Sum += latency
	for index, bound := range &WriteLatencyBounds {
		if latency <= bound {
			h.Counts[index]++
			return
		}
	}
}

// Measurements is what a node exports as metrics.
type Measurements struct {
	Storage      StorageMeasurements
	Identity     agent.Identity
	IsServing    bool
	Report       agent.ShardReport
	WriteLatency LatencyHistogram
}

// CollectMeasurements returns a copy that any goroutine may read.
func (n *Node) CollectMeasurements() Measurements {
	return Measurements{
		Storage:  n.measureStorage(),
		Identity: (*agentHost)(n).GetIdentity(), IsServing: n.isServing, Report: n.CollectReport(), WriteLatency: n.statistics.allLatencies,
	}
}

// CanServeRequests reports whether the node can answer or forward a request for at least one shard.
func (n *Node) CanServeRequests() bool {
	if !n.isServing {
		return false
	}
	if n.statusCounts[statusServing] > 0 || n.agent.IsClusterServing() {
		return true
	}
	// Shards serve without the controllers.
	for r := range n.iterateReplicas {
		if r.leadership == nil && r.hasReachableLeader() && r.group.HasReachableQuorum() {
			return true
		}
	}
	return false
}
