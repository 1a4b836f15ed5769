package metrics

import (
	"cmp"
	"math"

	"github.com/prometheus/client_golang/prometheus"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/losses"
	"github.com/puvela/twinkv/internal/core/base"
)

// emitCluster exports the controller's summary, which is the same on every node.
func emitCluster(output emitter, status *twinkvv1.Status) {
	modes := describeMetric("cluster_mode", "1 for the reported replication mode, 0 for the others.", "mode")
	for _, mode := range []base.Mode{base.ModeSync, base.ModeAsync, base.ModeSyncRecover} {
		output <- prometheus.MustNewConstMetric(modes, prometheus.GaugeValue, convertFlag(mode.String() == status.Mode), mode.String())
	}
	output.emitGauge("cluster_state_id", "The reported state ID.", float64(status.StateId))
	output.emitGauge("cluster_last_backup_timestamp_seconds", "The end of the last complete backup, or 0.", float64(status.LastBackupAt.GetSeconds()))
	output.emitFlag("cluster_degraded", "Whether the status lists a reason for degradation.", status.Degraded)
	output.emitFlag("cluster_maintenance", "Whether an operator holds the cluster in async mode.", status.Maintenance)
	output.emitFlag("cluster_promotion_ready", "Whether the secondary site could take over every shard alone.", status.PromotionReady)
	output.emitFlag("cluster_sync_provable", "Whether the secondary site could prove sync without evidence.", status.SyncProvable)
	output.emitFlag("cluster_async_blocked", "Whether the async policy or the arbiter blocks a switch.", status.AsyncBlocked)
	output.emitFlag("cluster_writes_held", "Whether a promotion holds the writes of clients.", status.Settings.GetWritesHeld())
	output.emitFlag("cluster_arbiter_unavailable", "Whether the cluster has an arbiter that is not known to be up.",
		status.ArbiterHealth != "" && status.ArbiterHealth != controlpb.HealthUp)
	output.emitGauge("cluster_version", "The cluster version.", float64(status.ClusterVersion))
	output.emitGauge("cluster_shards", "All shards.", float64(status.ShardCount))
	output.emitGauge("cluster_serving_shards", "Shards with a leader that reaches a majority.", float64(status.ServingShardCount))
	output.emitGauge("cluster_lagging_shards", "Shards that are not current in both sites.", float64(status.LaggingShardCount))
	output.emitGauge("cluster_blocked_shards", "Shards whose writes wait for the secondary site.", float64(status.BlockedShardCount))
	output.emitGauge("cluster_unavailable_shards", "Shards that no reachable leader serves.", float64(status.UnavailableShardCount))
	output.emitGauge("cluster_unprotected_shards", "Shards that one more dead node would stop.", float64(status.UnprotectedShardCount))
	output.emitGauge("cluster_third_voter_shards", "Shards that have a temporary third voter.", float64(status.ThirdVoterShardCount))
	output.emitGauge("cluster_unconfirmed_shards", "Shards without a reachable replica in the other site.", float64(status.UnconfirmedShardCount))
	output.emitGauge("cluster_single_site_writes", "Upper bound of the acknowledged writes that are in one site only.",
		convertBound(status.SingleSiteWriteCount))
	output.emitGauge("cluster_unreplicated_writes", "Upper bound of the acknowledged writes that never reached the other site.",
		convertBound(status.UnreplicatedWriteCount))
	output.emitFlag("cluster_link_up", "Whether the sites hear each other.", status.Link.GetUp())
	output.emitFlag("cluster_link_degraded", "Whether the link is up, but slow or partly cut.", status.Link.GetState() == controlpb.LinkDegraded)
	output.emitGauge("cluster_link_round_trip_seconds", "Median round trip between the sites, or NaN if none is measured.",
		cmp.Or(status.Link.GetRoundTripMs()/1000, math.NaN()))
	output.emitGauge("cluster_catch_up_remaining_bytes", "Data that lagging replicas have yet to pull.", float64(status.CatchUp.GetRemainingBytes()))
	output.emitFlag("cluster_catch_up_outpaced", "Whether writes outpace catch-up.", status.CatchUp.GetOutpaced())

	verdicts := describeMetric("cluster_promotion_verdict", "1 for the verdict of the promotion that began this generation.", "verdict")
	output <- prometheus.MustNewConstMetric(verdicts, prometheus.GaugeValue, 1, getVerdictLabel(status))

	emitOpenRecoveries(output, status)
	output.emitGauge("cluster_open_conflicts", "Dropped transactions that await `dr conflicts resolve`.", float64(status.OpenConflictCount))

	alarmCounts := map[string]int{"": 0} // The metric exists even without an alarm.
	for _, raised := range status.Alarms {
		alarmCounts[raised.Kind]++
	}
	alarms := describeMetric("cluster_alarms", "Raised alarms.", "kind")
	for kind, count := range alarmCounts {
		output <- prometheus.MustNewConstMetric(alarms, prometheus.GaugeValue, float64(count), kind)
	}

	downCounts := map[string]int{"storage": 0, "controller": 0}
	for _, node := range status.Nodes {
		if node.State != "removed" && node.Health != "up" {
			downCounts[node.Role]++
		}
	}
	down := describeMetric("cluster_unhealthy_nodes", "Members of the cluster whose health is not up.", "role")
	for role, count := range downCounts {
		output <- prometheus.MustNewConstMetric(down, prometheus.GaugeValue, float64(count), role)
	}
}

func emitOpenRecoveries(output emitter, status *twinkvv1.Status) {
	counts := map[losses.State]int{
		losses.StateUnknown: 0, losses.StateNotExported: 0, losses.StatePartlyExported: 0, losses.StateExported: 0, losses.StateInConflict: 0,
	}
	for _, missing := range losses.ListOpen(status) {
		counts[losses.State(missing.State)]++
	}
	recoveries := describeMetric("cluster_open_recoveries", "Recoveries whose dropped writes are neither applied nor accepted as lost.", "state")
	for state, count := range counts {
		output <- prometheus.MustNewConstMetric(recoveries, prometheus.GaugeValue, float64(count), string(state))
	}
}

// convertBound returns infinity for an unknown count. That is its only true upper bound, and unlike NaN or an absent
// series it exceeds every threshold.
func convertBound(count *uint64) float64 {
	if count == nil {
		return math.Inf(1)
	}
	return float64(*count)
}

// getVerdictLabel returns "unknown" from a promotion until a node has sent its report to the controller.
func getVerdictLabel(status *twinkvv1.Status) string {
	if status.Generation <= 1 {
		return "none"
	}
	return cmp.Or(status.Promotion.GetVerdict(), "unknown")
}
