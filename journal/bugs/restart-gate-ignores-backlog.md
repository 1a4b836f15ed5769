# The gate of a rolling restart ignored a secondary backlog

**Found by** a model-run independent test of operations.

**How it showed.** The status had no `Degraded` line while a returned secondary node lacked 70 s of writes. Stopping the next node started async.

**Cause.** The degraded reasons covered only voters, and the returned replicas were learners.

**Fix.** Shards with any member that is unreachable or behind, and replicas that are catching up, are degraded reasons.

**Elsewhere.** `node rebuild` checks the cluster after its node has stopped, so a lagging partner shows as lagging shards. The gate in one site uses the unprotected shards, where every member votes.

**Test.** `TestStatusIsDegradedWhileLearnerIsBehind`.

**Cost.** The status is also degraded while a drain, a repair or rebalancing copies replicas.
