package timing

import "time"

// The controllers' Raft group.
const (
	// ControllerHeartbeatInterval is the period of heartbeats between controllers that do not lead.
	ControllerHeartbeatInterval = 3 * TickInterval
	// ControllerSuspectTimeout is the silence after which a controller is unreachable, and the election timeout.
	ControllerSuspectTimeout = 3 * ControllerHeartbeatInterval
	// ControllerCampaignStagger puts the campaigns of successive voters into different ticks.
	ControllerCampaignStagger = TickInterval * 6 / 5
	// ControllerCampaignInterval is the least time between two campaigns of one voter, which covers a vote's sync.
	ControllerCampaignInterval = 2 * TickInterval
	// ControllerTransferTimeout bounds a leadership transfer. A failed target is unreachable by then.
	ControllerTransferTimeout = ControllerSuspectTimeout + TickInterval
	// ControllerPauseThreshold is the gap between two ticks that shows that the process did not run. After a
	// longer one, the heartbeat of a healthy peer can be ControllerSuspectTimeout old.
	ControllerPauseThreshold = ControllerSuspectTimeout - ControllerHeartbeatInterval
	// ControllerDiskTimeout is the duration of a write after which a controller stops sending, so that others
	// replace it.
	ControllerDiskTimeout = FailoverInterval
	// ControllerImageInterval is the least time between two images, which are large, for one controller.
	ControllerImageInterval = FailoverInterval
	// ControllerIsolationTimeout is how long a leader keeps leading while only other voters hear the remote site.
	ControllerIsolationTimeout = ReportTimeout + ReportInterval
	// ControllerMTUProbeInterval is the period of a voter's MTU probes to one site.
	ControllerMTUProbeInterval = 2 * ReportInterval
	// ControllerMTUTimeout is how long a response to one counts. It covers a probe of each controller of a site.
	ControllerMTUTimeout = 4 * ControllerMTUProbeInterval
	// ControllerMTUCheckDuration is how long the probes outlast their cause, and a leader that failed them starts no campaign.
	ControllerMTUCheckDuration = 2 * ControllerMTUTimeout
	// BootstrapEvidenceTimeout is how long a frame of a storage node counts for or against a bootstrap.
	BootstrapEvidenceTimeout = 8 * ReportInterval
	// ControllerRecoveryTimeout is how long a recovery of the controllers waits for silent processes. It repeats its query
	// after StateQueryInterval, and leaves the election the rest of AdminOperationTimeout.
	ControllerRecoveryTimeout = 2 * FailoverInterval
	StateQueryInterval        = FailoverInterval
	// RevocationResendInterval is the period at which a controller repeats the revoked names to a process without its settings.
	RevocationResendInterval = FailoverInterval / 2
	// RevocationReportInterval is the period at which a storage node reports the revoked names that it knows.
	RevocationReportInterval = 2 * FailoverInterval
	// PeerEvidenceTimeout is how long the answers of its peers count for a node that has paused or restarted.
	PeerEvidenceTimeout = FailoverInterval
	// ServingLeaseDuration is how long a storage node serves after the last evidence that its store is not retired.
	ServingLeaseDuration = 5 * FailoverInterval
	// ServingLeaseRenewalTime is the remaining duration at which a node asks its peers to renew that lease.
	ServingLeaseRenewalTime = ServingLeaseDuration - ControllerAbsentAfter
	// LeadershipConfirmationTimeout is the age of a majority's last acknowledgment at which a leader grants no serving lease.
	LeadershipConfirmationTimeout = FailoverInterval
	// RetiredLeaseTimeout is the time after a retirement by which each serving lease of that store has ended, on another clock.
	RetiredLeaseTimeout = (LeadershipConfirmationTimeout + ServingLeaseDuration) * 5 / 4
	// BootstrapRetryTimeout is how long a new group may fail to start an election before it is created again.
	BootstrapRetryTimeout = 3 * FailoverInterval
)

// Decisions of the controller leader.
const (
	// ReportTimeout is the age at which a report no longer counts. It tolerates one lost and one late report.
	ReportTimeout = 3 * ReportInterval
	// QuorumReductionTimeout is the age at which a report no longer lowers the stored quorum size of its node. Of nodes that stop
	// together, each has an older report when the first reaches ReportTimeout.
	QuorumReductionTimeout = ReportTimeout - ReportInterval*3/2
	// ReportCollectionTime is how long a new or resumed leader collects reports before it acts on them.
	ReportCollectionTime = 3 * FastReportInterval
	// ImpairmentGap is how long the secondary site must be usable to end an episode of impairment. A shard that
	// unblocked only for a leadership transfer is reported as blocked again within it.
	ImpairmentGap = BlockedAfter + 2*ReportInterval
	// DrainTimeout is how long after the expiry of the leases blocked shards may drain, if the secondary site has
	// returned by then. It covers one connection handshake that times out, and most of the wait until a leader repeats
	// its entries. It restarts whenever their number falls.
	DrainTimeout = FailoverInterval*3/2 + HeartbeatInterval + TickInterval
	// ReportPollInterval is the period at which the leader asks a silent node for a report.
	ReportPollInterval = 2 * ReportInterval
	// TopologyResendInterval lets a node acknowledge a large update before it is queued again.
	TopologyResendInterval = 2 * ReportInterval
	// SummaryInterval is the period at which nodes get the status that they show without a leader.
	SummaryInterval = 8 * ReportInterval
	// WitnessCommitInterval is the period at which the leader commits its witnesses, for its successors.
	WitnessCommitInterval = 8 * ReportInterval
	// ColdStartGrace covers an ordinary cold start, during which nodes should not log advice for the operator.
	ColdStartGrace = 2 * FailoverInterval
	// ConfirmationTimeout is how long after `dr confirm-no-promotion` the first node may start.
	ConfirmationTimeout = 10 * FailoverInterval
	// SurveyTimeout bounds the wait for the shards' leaders. It covers the elections after a node has stopped.
	SurveyTimeout = 3 * FailoverInterval
	// RejoinTimeout is how long a rejoin waits for the last nodes of a site, once most have joined.
	RejoinTimeout = 10 * FailoverInterval
	// WithdrawalTimeout is how long a shard may be unavailable before a node that has withdrawn with a full disk returns. It covers an
	// election and its report. WithdrawalRetryInterval then gives the shard the time to get a third voter.
	WithdrawalTimeout       = FailoverInterval + 2*ReportInterval
	WithdrawalRetryInterval = 15 * FailoverInterval
	// SiteProbeInterval is the period at which a controller of the secondary site probes the nodes of that site.
	SiteProbeInterval = 2 * ReportInterval
	// SiteProbeTimeout is the age at which the answer to such a probe no longer counts.
	SiteProbeTimeout = 4 * SiteProbeInterval
	// PromotionAlarmDelay lets a new leader collect reports, and a shard replace its secondary voter, without an alarm.
	PromotionAlarmDelay = SiteProbeTimeout + FailoverInterval
)

// Promotion.
const (
	// PromotionProbeTimeout is the default time in which a node must answer the first request of a promotion.
	PromotionProbeTimeout = 2 * FailoverInterval
	// PromotionStepTimeout bounds a step, which may visit every shard, on a node that has answered a probe.
	PromotionStepTimeout = 15 * PromotionProbeTimeout
	// PromotionRecordInterval is the least time between two exchanges of the promotion record with the leader.
	// Every periodic report can carry one.
	PromotionRecordInterval = ReportInterval - TickInterval
)

// ComputeMaxDrainTime bounds the restarts of DrainTimeout. They end before the deadline of a storage node's gRPC and HTTP
// calls, at 81% of maxWriteStall, so that async can still complete those calls.
func ComputeMaxDrainTime(asyncAfter, maxWriteStall time.Duration) time.Duration {
	return max(min(DrainTimeout, (maxWriteStall-asyncAfter)/2), maxWriteStall*4/5-ReportInterval-asyncAfter)
}
