package timing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/puvela/twinkv/internal/core/topology"
)

// ordering requires shorter < longer, for the stated reason.
type ordering struct {
	reason          string
	shorter, longer time.Duration
}

func checkOrderings(t *testing.T, orderings []ordering) {
	t.Helper()
	for _, ordering := range orderings {
		assert.Less(t, ordering.shorter, ordering.longer, ordering.reason)
	}
}

const (
	// shardElectionTime is when the last of three voters starts its first campaign.
	shardElectionTime = SuspectTimeout + 2*CampaignStagger + TickInterval
	// controllerElectionTime allows the last of three voters a second campaign.
	controllerElectionTime = ControllerSuspectTimeout + 2*ControllerCampaignStagger + 3*ControllerCampaignInterval
)

func TestFailureDetectionOrderings(t *testing.T) {
	checkOrderings(t, []ordering{
		{"all nodes of a failed site miss a heartbeat before one is unreachable", HeartbeatInterval, RefusalTimeout},
		{"a refused connection shortens detection", RefusalTimeout, SuspectTimeout},
		{"one lost heartbeat leaves a peer steady", 2 * HeartbeatInterval, SteadyTimeout},
		{"no node of a failed site is steady once one is unreachable", SteadyTimeout + HeartbeatInterval, SuspectTimeout},
		{"a tolerated pause causes no election", HeartbeatInterval + ToleratedPause, FastSuspectTimeout},
		{"a tolerated pause ends no client connection", ClientPingAfter + ToleratedPause, ClientFastSilenceTimeout},
		{"a client has left a silent leader by its election", ClientFastSilenceTimeout + ClientSweepInterval, FastSuspectTimeout},
		{"a silent peer is not steady when it becomes unreachable", SteadyTimeout, FastSuspectTimeout},
		{"silence is detected before a missing echo", SuspectTimeout, EchoTimeout},
		{"a node detaches only from an unreachable peer", EchoTimeout, DetachDelay},
		{"a node answers a peer for as long as that peer can count on it", MaxDetectionTime, InterestTimeout},
		{"a peer is steady before it is stable", SteadyAfter, StableAfter},
		{"a starting node waits for every reachable peer", EchoTimeout, DiskCheckTimeout},
		{"one lost heartbeat leaves a controller reachable", 2 * ControllerHeartbeatInterval, ControllerSuspectTimeout},
		{"a controller notices its own pause before it suspects a peer", ControllerPauseThreshold, ControllerSuspectTimeout},
		{"one late tick is no pause", 2 * TickInterval, ControllerPauseThreshold},
	})
}

func TestElectionOrderings(t *testing.T) {
	checkOrderings(t, []ordering{
		{"FailoverInterval covers a shard's election", shardElectionTime, FailoverInterval},
		{"FailoverInterval covers the controllers' election", controllerElectionTime, FailoverInterval},
		{"voters campaign in order whatever their heartbeat phases", HeartbeatInterval, CampaignStagger},
		{"controllers campaign in different ticks", TickInterval, ControllerCampaignStagger},
		{"a transfer survives one lost message", ProbeRetryInterval, TransferTimeout},
		{"a failed transfer stalls writes for less than a failed leader", TransferTimeout, SuspectTimeout},
		{"a transfer is not repeated to a failed controller", ControllerSuspectTimeout, ControllerTransferTimeout},
		{"a new group gets a second image and an election", ControllerImageInterval + controllerElectionTime,
			BootstrapRetryTimeout},
		{"after a link cut no voter claims to hear the remote site", ReportTimeout + ControllerHeartbeatInterval,
			ControllerIsolationTimeout},
		{"a query survives an election", controllerElectionTime, AdminQueryTimeout},
		{"an election is no absence of the controllers", controllerElectionTime + ReportInterval, ControllerAbsentAfter},
		{"a survey outlasts the slowest election", MaxDetectionTime + 2*CampaignStagger + ReportInterval, SurveyTimeout},
		{"an operation survives a stalled leader", ControllerDiskTimeout + 2*controllerElectionTime, AdminOperationTimeout},
		{"an operation outlasts a repeated survey", 2 * (controllerElectionTime + SurveyTimeout), MaxAdminOperationTime},
	})
}

func TestModeSwitchOrderings(t *testing.T) {
	checkOrderings(t, []ordering{
		{"one lost report does not expire the previous one", 2 * ReportInterval, ReportTimeout},
		{"a node with a leader reports to it alone", ReportInterval + TickInterval, DirectiveTimeout},
		{"a node finds a new leader before its report expires", DirectiveTimeout + ReportInterval, ReportTimeout},
		{"a leader decides only after the requested reports", FastReportInterval + TickInterval, ReportCollectionTime},
		{"two lost appends block no shard", 2 * ProbeRetryInterval, BlockedAfter},
		{"congestion is tolerated for longer than silence", BlockedAfter, CongestedAfter},
		{"a shard that blocks again continues the episode", BlockedAfter + ReportInterval + TickInterval, ImpairmentGap},
		{"the shortest lease survives two lost reports", 3 * ReportInterval, topology.MinAsyncAfter},
		{"the shortest lease survives a controller election", controllerElectionTime, topology.MinAsyncAfter},
		{"a reporting node always counts against a bootstrap", ReportTimeout, BootstrapEvidenceTimeout},
		{"every periodic report can carry the promotion record", PromotionRecordInterval, ReportInterval},
		{"site probes expire before the alarm is raised", SiteProbeTimeout, PromotionAlarmDelay},
	})
}

func TestCatchUpOrderings(t *testing.T) {
	checkOrderings(t, []ordering{
		{"a failed source is unreachable before its requests time out", EchoTimeout, PullRequestTimeout},
		{"a learner outwaits an election and a lost request", shardElectionTime + PullRequestTimeout, InSiteSourceTimeout},
		{"the last chunk can be requested three more times", (1 + 2 + 4) * PullRequestTimeout, FinishedSessionTimeout},
	})
}

// With the default settings a write that meets these faults succeeds within max_write_stall.
func TestDefaultStallBound(t *testing.T) {
	settings := topology.MakeDefaultSettings()
	deadline := settings.MaxWriteStall - DeadlineMargin
	// From a shard that counts as blocked: its report, the decision, the last lease, and the commit of async.
	switchTime := ReportInterval + TickInterval + settings.AsyncAfter + TickInterval
	checkOrderings(t, []ordering{
		{"a node's answer precedes the client's own timeout", TickInterval + ClientSweepInterval, DeadlineMargin},
		{"a leader fails while its voters are starved", MaxDetectionTime + 2*CampaignStagger + ClientMaxBackoff, deadline},
		{"a secondary voter is replaced before a lease expires", MaxDetectionTime + ImpairmentGap, settings.AsyncAfter},
		{"the link returns, but its shards stay blocked", switchTime + DrainTimeout, deadline},
		{"the link returns, and its shards drain slowly", switchTime + ComputeMaxDrainTime(settings.AsyncAfter, settings.MaxWriteStall), deadline},
		{"the link is congested", CongestedAfter + switchTime, deadline},
		{"the link, a shard's leader and the controller leader fail in turn",
			shardElectionTime + ReportTimeout + controllerElectionTime + ReportCollectionTime + switchTime +
				ClientMaxOutageBackoff, deadline},
	})
}
