package node

import (
	"github.com/puvela/twinkv/internal/node/agent"
	"github.com/puvela/twinkv/internal/node/catchup"
	"github.com/puvela/twinkv/internal/node/diskhealth"
	"github.com/puvela/twinkv/internal/node/feedserver"
	"github.com/puvela/twinkv/internal/node/partition"
	"github.com/puvela/twinkv/internal/node/traffic"
)

// Measurements is what a node exports as metrics.
type Measurements struct {
	Storage      diskhealth.Measurements
	Identity     agent.Identity
	IsServing    bool
	Report       agent.ShardReport
	WriteLatency traffic.LatencyHistogram
	Transactions partition.TransactionCounters
	Feed         feedserver.Counters
	CatchUpWaits catchup.WaitDurations
}

// CollectMeasurements returns a copy that any goroutine may read.
func (n *Node) CollectMeasurements() Measurements {
	return Measurements{
		Storage: n.partition.MeasureStorage(), Identity: n.describeIdentity(), IsServing: n.isServing,
		Report: n.CollectReport(), WriteLatency: n.partition.GetWriteLatencies(), Transactions: n.partition.GetTransactionCounters(),
		Feed: n.partition.GetFeedCounters(), CatchUpWaits: n.partition.GetCatchUpWaits(),
	}
}

// CollectReport summarizes the node's shards, peers and traffic.
func (n *Node) CollectReport() agent.ShardReport {
	report := n.partition.CollectReport()
	report.CrossSiteForegroundBytes += n.crossSiteHeartbeatSize
	report.IsSlow, report.NetworkStalled = n.isSlow, n.isNetworkStalled
	report.Peers = n.peers.describeNeighbors()
	return report
}

// HasAvailableShard reports whether the node reaches the leader and a majority of one of its own shards.
func (n *Node) HasAvailableShard() bool { return n.partition.HasAvailableShard() }

// CanServeRequests reports whether the node accepts requests and knows of a serving shard. Only HasAvailableShard shows
// that it also reaches one. Shards serve without the controllers. It is false during a planned stop.
func (n *Node) CanServeRequests() bool {
	return n.isServing && n.stop == nil && (n.agent.IsClusterServing() || n.partition.HasAvailableShard())
}

func (n *Node) describeIdentity() agent.Identity {
	return agent.Identity{
		Node:           n.options.Self.ID,
		IsDiskVerified: n.IsDiskVerified() && n.verification.rollback == nil,
		IsServing:      n.isServing,
		LocationID:     n.verification.locationID,
		DiskID:         n.identity.DiskID,
		ClusterID:      n.identity.ClusterID,
		Generation:     n.identity.Generation,
		Store:          n.identity.Store,
		StateID:        n.identity.StateID,
		Incarnation:    n.identity.GetIncarnation(),
		Sequence:       n.log.GetDurableSequence(),
		Fenced:         n.savedIdentity.Fenced,
	}
}
