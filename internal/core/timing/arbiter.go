package timing

// The arbiter and the announcement of an async state.
const (
	// ArbiterPollInterval is the period at which the controller leader repeats its request to the arbiter.
	ArbiterPollInterval = 2 * ReportInterval
	// ArbiterCallTimeout bounds one call, and is the silence after which the arbiter is down.
	ArbiterCallTimeout = 3 * FailoverInterval
	// AnnouncementTimeout is how long the secondary site and the arbiter get to store an async state. After it, the
	// state is reported as blocked, or starts without them if it is forced.
	AnnouncementTimeout = FailoverInterval
)
