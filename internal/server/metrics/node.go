// Package metrics exports the state of a process to Prometheus. No metric has a label per shard, key or
// peer, so the number of series does not depend on the size of the cluster. Values are read at each
// scrape; an unscraped process does no work for them.
package metrics

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/node"
	"github.com/puvela/twinkv/internal/node/catchup"
	"github.com/puvela/twinkv/internal/node/feedserver"
	"github.com/puvela/twinkv/internal/node/traffic"
	"github.com/puvela/twinkv/internal/node/txcoordinator"
	"github.com/puvela/twinkv/internal/server/hotspot"
)

// sourceTimeout bounds each call of a NodeSource.
const sourceTimeout = 3 * time.Second

// NodeSource is a running storage node.
type NodeSource interface {
	GetMeasurements(context.Context) (node.Measurements, error)
	GetStatus(context.Context) (*twinkvv1.Status, error)
	GetHotspots() hotspot.Report
}

// NewProcessRegistry returns a registry with the metrics of the Go runtime and of the process.
func NewProcessRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry
}

// NewNodeRegistry adds the metrics of a storage node, and its view of the cluster, to NewProcessRegistry.
func NewNodeRegistry(source NodeSource) *prometheus.Registry {
	registry := NewProcessRegistry()
	registry.MustRegister(collector(func(ctx context.Context, output emitter) {
		emitHotspots(output, source.GetHotspots())
		measurements, err := source.GetMeasurements(ctx)
		output.emitFlag("node_responsive", "Whether the node's thread answered this scrape.", err == nil)
		if err == nil {
			emitNodeState(output, &measurements)
			emitStorage(output, &measurements.Storage)
			emitNodeTraffic(output, &measurements)
			emitTransactions(output, &measurements)
			emitFeed(output, measurements.Feed)
		}
	}), collector(func(ctx context.Context, output emitter) {
		status, err := source.GetStatus(ctx)
		isCurrent := err == nil && !status.Stale
		output.emitFlag("controller_reachable", "Whether the controller leader answered this scrape.", isCurrent)
		if isCurrent {
			emitCluster(output, status)
		}
	}))
	return registry
}

func emitNodeState(output emitter, measurements *node.Measurements) {
	identity, report := &measurements.Identity, &measurements.Report
	output.emitGauge("node_state_id", "The state ID that the node has persisted.", float64(identity.StateID))
	output.emitGauge("node_generation", "The generation of the node's data.", float64(identity.Generation))
	output.emitGauge("node_disk_epoch", "The number of data directories that the node has been admitted with.", float64(identity.Store.GetStoreSerial()))
	output.emitFlag("node_serving", "Whether the node is admitted and not fenced.", measurements.IsServing)
	output.emitFlag("node_fenced", "Whether the node is fenced.", identity.Fenced)
	output.emitFlag("node_disk_stalled", "Whether the write-ahead log makes no progress.", report.DiskStalled)
	output.emitGauge("node_replicas", "Replicas on the node.", float64(report.ReplicaCount))
	output.emitGauge("node_leaders", "Shards that the node leads.", float64(report.LeaderCount))
	output.emitGauge("node_lagging_shards", "Led shards that are not current in both sites.", float64(report.LaggingCount))
	output.emitGauge("node_blocked_shards", "Led shards whose writes wait for the secondary site.", float64(report.BlockedCount))
	output.emitGauge("node_archive_bytes", "Log entries retained on disk for lagging replicas.", float64(report.ArchiveSize))
	output.emitGauge("node_catch_up_remaining_bytes", "Data that the node's replicas have yet to pull.", float64(report.CatchUp.RemainingBytes))
	output.emitCounter("node_catch_up_reused_bytes_total", "Snapshot data read from a quarantined store instead of the other site.",
		uint64(measurements.Storage.ReusedSize))
	unreachableCount := 0
	for _, peer := range report.Peers {
		if !peer.Live {
			unreachableCount++
		}
	}
	output.emitGauge("node_unreachable_peers", "Nodes that share a shard with this node and do not answer it.", float64(unreachableCount))
}

func emitHotspots(output emitter, report hotspot.Report) {
	output.emitGauge("node_hottest_shard_requests_per_second", "Sampled request rate of the node's hottest shard.",
		hotspot.GetHighestRate(report.Shards))
	output.emitGauge("node_hottest_key_requests_per_second", "Sampled request rate of the node's hottest key.",
		hotspot.GetHighestRate(report.Keys))
}

func emitTransactions(output emitter, measurements *node.Measurements) {
	attempts, waits := &measurements.Transactions.Attempts, &measurements.Transactions.Waits
	output.emitCounter("transaction_attempts_total", "Attempts of multi-tag transactions that the node began or inherited.", attempts.AttemptCount)
	output.emitCounter("transaction_recoveries_total", "Undecided attempts that the node inherited from an earlier leader.", attempts.RecoveredCount)
	output.emitCounter("transaction_commits_total", "Attempts that had all votes.", attempts.CommitCount)
	output.emitCounter("transaction_rejections_total", "Attempts that met a failed condition or addition.", attempts.RejectionCount)
	aborts := describeMetric("transaction_aborts_total", "Attempts that ended without a result.", "reason")
	for reason, count := range attempts.AbortCounts {
		output <- prometheus.MustNewConstMetric(aborts, prometheus.CounterValue, float64(count), txcoordinator.AbortReason(reason).String())
	}
	output.emitGauge("transaction_running_attempts", "Attempts that lack a vote, a decide or a resolve.", float64(measurements.Transactions.RunningCount))
	output.emitGauge("transaction_blocked_requests", "Transactions that wait for a shard without a leader.", float64(measurements.Transactions.BlockedCallCount))
	output.emitCounter("transaction_lock_waits_total", "Prepares and single-tag writes that waited for a locked key.", waits.LockWaitCount)
	output.emitCounter("transaction_read_waits_total", "Gets and scan pages that waited for a transaction.", waits.ReadWaitCount)
}

func emitFeed(output emitter, counters feedserver.Counters) {
	output.emitGauge("feed_lag_seconds", "Time from the oldest cursor that the node has recently served to its newest snapshot.", counters.Lag.Seconds())
	output.emitCounter("feed_pages_total", "Pages of the change feed that the node has sent.", counters.PageCount)
	output.emitCounter("feed_sent_bytes_total", "Size of those pages.", counters.SentSize)
	output.emitCounter("feed_expired_total", "Cursors, and reads of single shards, that the node has refused as expired.", counters.ExpiredCount)
}

func emitNodeTraffic(output emitter, measurements *node.Measurements) {
	report := &measurements.Report
	output.emitCounter("writes_total", "Writes that the node acknowledged as leader.", report.WriteCount)
	output.emitCounter("sync_writes_total", "Writes acknowledged in sync mode.", report.SyncWriteCount)
	output.emitCounter("single_site_writes_total", "Writes acknowledged before a voter of the other site held them.", report.SingleSiteWriteCount)
	output.emitCounter("reads_total", "Gets and scan pages that the node served as leader.", report.ReadCount)
	output.emitCounter("log_syncs_total", "Batches synced to the write-ahead log of the current data directory.", uint64(measurements.Identity.Sequence))
	output.emitCounter("cross_site_sent_bytes_total", "Foreground replication traffic and heartbeats sent to the other site.", report.CrossSiteForegroundBytes)
	output.emitCounter("catch_up_received_bytes_total", "Catch-up traffic received from the other site.", uint64(report.CatchUp.ReceivedBytes))
	waits := describeMetric("catch_up_wait_seconds_total", "Time for which the node could request or send no more catch-up data.", "reason")
	for reason, duration := range measurements.CatchUpWaits {
		output <- prometheus.MustNewConstMetric(waits, prometheus.CounterValue, duration.Seconds(), catchup.WaitReason(reason).String())
	}
	buckets, cumulativeCount := map[float64]uint64{}, uint64(0)
	for index, bound := range traffic.WriteLatencyBounds {
		cumulativeCount += measurements.WriteLatency.Counts[index]
		buckets[bound.Seconds()] = cumulativeCount
	}
	output <- prometheus.MustNewConstHistogram(describeMetric("write_duration_seconds", "Time from a leader's acceptance of a write to its acknowledgment."),
		report.WriteCount, measurements.WriteLatency.Sum.Seconds(), buckets)
}
