package timing

const (
	// BareMajorityTimeout is how long a shard stays unprotected before it gets a temporary third voter. It outlasts
	// a flap of the link and the restart of a process.
	BareMajorityTimeout = 5 * FailoverInterval
	// SafeStopTimeout is how long a planned stop waits while a shard needs the node for its majority. It covers the
	// addition of a third voter.
	SafeStopTimeout = 2 * BareMajorityTimeout
	// HandoverTimeout is how long a planned stop waits while none of the node's leaderships and votes moves.
	HandoverTimeout = 3 * FailoverInterval
	// MaxStopDuration bounds a planned stop. It is below TimeoutStopSec of the systemd unit.
	MaxStopDuration = 25 * FailoverInterval
	// SingleSiteRepairDelay bounds the setting repair_after for a primary node outside sync mode, when its shards may
	// have only one current copy left. It outlasts a quick reboot, which would otherwise copy all data of the node.
	SingleSiteRepairDelay = 35 * FailoverInterval
)
