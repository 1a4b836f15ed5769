package timing

// Failure detection between storage nodes.
const (
	// MinHeartbeatInterval limits the extra heartbeats that complete a handshake quickly.
	MinHeartbeatInterval = HeartbeatInterval / 10
	// SuspectTimeout is the silence after which a peer is unreachable. It tolerates five lost heartbeats.
	SuspectTimeout = 6 * HeartbeatInterval
	// ToleratedPause is the longest pause of a process, for scheduling or a compaction, that never counts as a failure.
	ToleratedPause = 2 * HeartbeatInterval
	// FastSuspectTimeout replaces SuspectTimeout for a peer that has been punctual and is the only one to fall silent.
	// A pause can begin just before a heartbeat is due.
	FastSuspectTimeout = HeartbeatInterval + ToleratedPause + MinHeartbeatInterval
	// FastDetectionBackoff is how long FastSuspectTimeout does not apply to a peer that returned after exceeding it.
	FastDetectionBackoff = 60 * FailoverInterval
	// RefusalTimeout replaces SuspectTimeout once a peer's host refuses connections. It exceeds one heartbeat
	// interval, so that the failure of a whole site is not mistaken for that of the first node to refuse.
	RefusalTimeout = HeartbeatInterval + TickInterval
	// EchoTimeout detects a peer that sends but does not receive. An echo is up to two intervals old.
	EchoTimeout = SuspectTimeout + 2*HeartbeatInterval
	// MaxTimeoutExtension bounds what a node that is starved of CPU adds to these timeouts.
	MaxTimeoutExtension = SuspectTimeout
	// MaxDetectionTime is the longest time for which the failure detector keeps a silent peer reachable.
	MaxDetectionTime = EchoTimeout + MaxTimeoutExtension
	// DiskTimeout is the duration of one log write after which a node reports itself unhealthy. A stalled disk
	// is thus detected as quickly as a stopped process.
	DiskTimeout = SuspectTimeout
	// ApplyTimeout is the same for one apply task, which may wait for compactions.
	ApplyTimeout = 5 * DiskTimeout
	// SteadyAfter is how long a peer must be reachable before it is steady, which rules out one stray heartbeat.
	SteadyAfter = 4 * HeartbeatInterval
	// SteadyTimeout is the silence after which a peer is not steady. It tolerates one lost heartbeat.
	SteadyTimeout = 2*HeartbeatInterval + TickInterval
	// StableAfter is how long a peer must be reachable and not degraded before it gets its roles back, so that a
	// flapping peer causes few leadership transfers.
	StableAfter = 5 * FailoverInterval
	// DegradedAfter is how long the latency of a peer must stay high, which rules out a compaction or a burst of load.
	DegradedAfter = 2 * FailoverInterval
	// DataProbeInterval is the least time between two probes on the connection that carries a peer's Raft messages.
	DataProbeInterval = 5 * TickInterval
	// LateProbeAfter is the round trip from which such a probe is late. It allows one TCP retransmission timeout.
	LateProbeAfter = 3 * HeartbeatInterval
	// EpisodeInterval is the time within which late heartbeats count as one episode, so that one pause is one episode.
	EpisodeInterval = ToleratedPause + TickInterval
	// SlownessWindow is the period over which a node counts its episodes, and the least time for which it stays slow.
	SlownessWindow = 20 * EpisodeInterval
	// MaxSlownessHold bounds the doubling of that time.
	MaxSlownessHold = 8 * SlownessWindow
	// A node measures the delay of its own ticks over LongThrottlingWindow. While writes have a backlog it also uses
	// ShortThrottlingWindow, so that its roles move before the first refusal.
	ShortThrottlingWindow = FailoverInterval
	LongThrottlingWindow  = 3 * FailoverInterval
	// MinBacklogThrottlingHold is the least time for which a node stays slow after its lack of CPU time has caused a backlog.
	// MaxThrottlingHold bounds the doubling of that time.
	MinBacklogThrottlingHold = 4 * SlownessWindow
	MaxThrottlingHold        = 8 * MaxSlownessHold
	// SlowHandoverTimeout is how long a node that has become slow expects its handover to shorten its queue.
	SlowHandoverTimeout = 3 * FailoverInterval
	// AbsentAfter is how long a peer must be unreachable before its learners are suspended. The elections that
	// its failure causes come first.
	AbsentAfter = 2 * FailoverInterval
	// InterestTimeout is how long a node keeps answering a peer that is not its neighbor. It outlasts that
	// peer's failure detection.
	InterestTimeout = 2 * FailoverInterval
	// PeerRefreshInterval limits how often the neighbors are recomputed, which visits every shard.
	PeerRefreshInterval = 2 * HeartbeatInterval
	// DetachDelay is how long a neighbor is silent before the node detaches from it, which costs a log write.
	DetachDelay = FailoverInterval
)

// Replication of a shard.
const (
	// ProbeRetryInterval is how often a leader probes the members that have not acknowledged. It exceeds a round
	// trip with a sync.
	ProbeRetryInterval = 2 * HeartbeatInterval
	// TransferTimeout bounds the time for which a leadership transfer refuses writes. It allows one retry.
	TransferTimeout = 2 * ProbeRetryInterval
	// QuorumTimeout is how long a leader without a majority prevents its reachable voters from electing another.
	QuorumTimeout = FailoverInterval
	// CampaignStagger separates the first campaigns of a shard's voters, which detect a failure up to one
	// heartbeat interval apart.
	CampaignStagger = HeartbeatInterval + TickInterval
	// BlockedAfter is how long an entry that a majority holds may wait for the other site before its shard
	// counts as blocked. It allows two retries.
	BlockedAfter = 2*ProbeRetryInterval + HeartbeatInterval
	// CongestedAfter applies instead while the voter there acknowledges other entries. That queue is for load
	// shedding to shorten: overload is no reason to give up the second site.
	CongestedAfter = 6 * BlockedAfter
	// FirstCommitTimeout applies instead to the first entry of a new shard, while no client waits for that shard.
	FirstCommitTimeout = 60 * FailoverInterval
	// InquiryInterval is how often a replica that the layout omits asks whether it has been removed. The shard
	// can elect a leader between two inquiries.
	InquiryInterval = 2 * FailoverInterval
	// DiskCheckTimeout is how long a node without a verified disk waits for silent peers before it serves. Safety
	// does not depend on it: each replica waits for its own voters. It spares the shards an election.
	DiskCheckTimeout = FailoverInterval
	// UnverifiedAlarmDelay keeps the disk-unverified alarm silent during the elections of an ordinary start.
	UnverifiedAlarmDelay = FailoverInterval
	// DeadlineMargin is how long before max_write_stall a node ends a request: one tick to notice the deadline,
	// and one for the response to arrive.
	DeadlineMargin = 2 * TickInterval
)

// Catch-up.
const (
	// PullRequestTimeout is the initial silence after which a source has lost its requests.
	PullRequestTimeout = FailoverInterval
	// PullPollInterval is the period at which a transfer without a usable source polls, before backoff by count.
	PullPollInterval = ProbeRetryInterval
	// InSiteSourceTimeout is how long a learner waits for a voter that is neither ahead of it nor pulling. It
	// covers an election and one lost request of that voter.
	InSiteSourceTimeout = 3 * FailoverInterval
	// ImageSessionTimeout is how long an unused image stays open, so that a transfer resumes after an outage.
	ImageSessionTimeout = 120 * PullRequestTimeout
	// FinishedSessionTimeout replaces it after the last chunk, in case that response is lost.
	FinishedSessionTimeout = 10 * PullRequestTimeout
)

// A storage node's session with the controller.
const (
	// FastReportInterval applies while a mode decision, of which there is one per tick, waits for a node's report.
	FastReportInterval = TickInterval
	// DirectiveTimeout is the leader's silence after which a node reports to every controller. The leader answers
	// each report, so one answer is then missing.
	DirectiveTimeout = ReportInterval * 3 / 2
	// ControllerAbsentAfter is the leader's silence after which a node no longer expects an election to end it.
	ControllerAbsentAfter = 2 * FailoverInterval
	// AdminResendInterval is the period at which an unanswered admin request is sent again.
	AdminResendInterval = ReportInterval
	// AdminQueryTimeout covers the election of a controller leader.
	AdminQueryTimeout = FailoverInterval
	// AdminOperationTimeout is the time without any leader after which an operation fails. It covers several elections.
	AdminOperationTimeout = 5 * FailoverInterval
	// MaxAdminOperationTime bounds an operation while there is a leader. The operation may wait for the surveys of
	// earlier ones, and each new leader starts its survey again.
	MaxAdminOperationTime = 5 * (SurveyTimeout + FailoverInterval)
	// PromotionOfferInterval is the period at which a promoted node sends the new topology, which is large, to
	// controllers that have no leader yet.
	PromotionOfferInterval = 2 * ReportInterval
)
