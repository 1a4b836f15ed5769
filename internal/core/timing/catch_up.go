package timing

// MarkerDeferralTimeout is how long a node defers its recovery markers while none of its shards finishes catching up.
// One shard of a 300 GB backlog takes about a second.
const MarkerDeferralTimeout = 10 * FailoverInterval

// InstallFlushDelay is how long the snapshot of a new replica waits for others to share its flush.
const InstallFlushDelay = 2 * FailoverInterval
