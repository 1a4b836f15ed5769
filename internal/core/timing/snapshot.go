package timing

// Snapshots across shards.
const (
	// SnapshotInterval is the period of snapshots, and so the resolution of a read at a past time.
	SnapshotInterval = FailoverInterval
	// MinSnapshotInterval separates the rounds that clients request.
	MinSnapshotInterval = TickInterval / 2
	// MaxResponseHold bounds the time for which a round delays a response. A round that needs longer is abandoned.
	MaxResponseHold = TickInterval
	// MinResponseHold replaces it in the first attempt of a periodic round. A held write was accepted during the hold, so
	// that attempt makes no write slower than this in total. Each attempt whose hold expires doubles the limit.
	MinResponseHold = MaxResponseHold / 4
	// SnapshotRetryInterval is the timeout of a poll, and the time from the start of an abandoned round to the next.
	SnapshotRetryInterval = 4 * MaxResponseHold
	// SnapshotReportTimeout bounds the confirmation of the leaders, which needs one sync on a majority of each shard.
	SnapshotReportTimeout = DiskTimeout
	// ClosureDelay is the time after a round at which a leader examines its members. It exceeds the delays of a lazy
	// append, its sync and its acknowledgment.
	ClosureDelay = SnapshotInterval / 4
	// BarrierTimeout bounds the time for which a node of the primary site holds responses after a switch to async.
	BarrierTimeout = ReportInterval
	// BarrierReportTimeout is how long the controller leader waits for the nodes to report that they held them.
	BarrierReportTimeout = BarrierTimeout + ReportTimeout
	// AppendEchoTimeout is the age of a majority's echoes at which a leader appends no more commands. Unlike the timeouts
	// of the failure detector, it includes the time in which the process was paused.
	AppendEchoTimeout = 2 * MaxDetectionTime
	// RemovedLeaderTimeout is AppendEchoTimeout on the clock of a controller.
	RemovedLeaderTimeout = AppendEchoTimeout * 5 / 4
	// MaxFloorLag is the age of an entry outside the floor at which requests that require both sites are refused. It
	// covers a round, its closure, and the detection of a dead secondary node.
	MaxFloorLag = 3 * SnapshotInterval
	// FloorStallTimeout is how long the floor waits for a secondary node that is up, but completes no further snapshot.
	FloorStallTimeout = 10 * SnapshotInterval
)
