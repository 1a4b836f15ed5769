# One stalled get stopped every shard behind a cut link

**Found by** a model-run independent test, as two regressions of the fix for [a slow sector](slow-sector-stops-node.md).

**How it showed.** With two nodes in a site and a cut link, one get waited 30 s for a sector, and all requests of all shards failed with `no_majority`. A pause of 2.5 s in one disk's writes made `verify` exit with 1 at once.

**Cause.** A stalled read made the node announce a failure, although its log and its applies ran. `verify` took the timeout of a log write, 0.6 s, for a reason to give up.

**Fix.** Such a node declares itself slow, so it hands over its leaderships and keeps its votes. `verify` gives up once a stall has lasted for `--apply-timeout`.

**Test.** `TestNodeWithStalledReadStillVotes`. `TestStalledBackgroundReadChangesNoRole` checks the duration that `verify` uses.
