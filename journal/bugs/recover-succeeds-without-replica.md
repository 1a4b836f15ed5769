# `dr recover` succeeded while shards had no replica

**Found by** a model-run independent test of the runbook on real processes.

**How it showed.** All four nodes of a shard were dead. The command exited with 0, and the status advised the same command again. Neither named `dr import`.

**Cause.** The exit code depended only on the wait for the forced shards.

**Fix.** The command forces the other shards, and then exits with 1 and names `dr import`. The status cannot tell such a shard from one without a majority, so its advice adds that it needs a disk or a backup.

**Test.** `TestRecoverFailsWhileShardHasNoReplica`.
