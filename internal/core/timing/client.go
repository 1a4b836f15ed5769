package timing

// Routing and retries in a client.
const (
	// ClientSweepInterval is the resolution of a client's deadlines. It is finer than that of a node.
	ClientSweepInterval = TickInterval / 2
	// ClientPingAfter is the silence after which a connection that awaits an answer sends a ping.
	ClientPingAfter = 2 * ClientSweepInterval
	// ClientFastSilenceTimeout is the silence after which such a connection is abandoned, so that its requests are
	// ready when the next leader is.
	ClientFastSilenceTimeout = ClientPingAfter + ToleratedPause + ClientSweepInterval
	// ClientSilenceTimeout replaces it for a handshake, and for FastDetectionBackoff after a connection to the same
	// node, or connections to two nodes, were abandoned.
	ClientSilenceTimeout = SuspectTimeout + TickInterval
	// ClientRedialDelay separates the connection attempts to a suspected node.
	ClientRedialDelay = TickInterval
	// ClientMaxBackoff bounds the delay between two attempts, so that a client finds a new leader within a sweep.
	ClientMaxBackoff = ClientSweepInterval
	// ClientMaxOutageBackoff replaces it for a shard that has had no leader for much longer than an election.
	ClientMaxOutageBackoff = FailoverInterval / 2
	// ClientHandoverDuration is the time after a redirect in which a node may still be transferring its other leaderships.
	ClientHandoverDuration = FailoverInterval
	// ClientThrottleDuration is how long a node's refusal limits the attempts in flight to it. It outlasts the
	// burst of retries after an election.
	ClientThrottleDuration = 2 * FailoverInterval
)
