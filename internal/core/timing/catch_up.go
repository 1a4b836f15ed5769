package timing

// MarkerDeferralTimeout is how long a node defers its recovery markers while none of its shards finishes catching up.
// One shard of a 300 GB backlog takes about a second.
const MarkerDeferralTimeout = 10 * FailoverInterval

// InstallFlushDelay is how long the image of a new replica waits for others to share its flush. It is below
// MarkerDeferralTimeout, so that the wait does not look like a catch-up that has stopped.
const InstallFlushDelay = MarkerDeferralTimeout * 4 / 5

// ImageRequestTimeout replaces PullRequestTimeout for a repair, whose sources serve every node of a site in turn.
const ImageRequestTimeout = 5 * PullRequestTimeout
