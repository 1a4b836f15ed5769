# One replica's `snapshot_expired` was final

**Found by** a model-run review of the code.

**Symptom.** A read of a snapshot within its retention failed as expired if the last replica asked had a full disk, and the others were busy or
unreachable.

**Cause.** The router took the last answer of a pass over the replicas for the answer of all.

**Fix.** A replica marks an expiry whose cause is its own. The router reports an expiry once every replica has, or once one was unmarked and no
reachable replica may still serve the read. A snapshot beyond its retention therefore still fails at once while a node is down.

**The same mistake elsewhere.** A both-sites read was refused as unavailable before its expiry was checked; the order is now the reverse. The search
by time reads the catalog, which disk space does not shorten.

**Tests.** router: `TestSnapshotExpiresOnlyIfNoReplicaMayServeIt`. sim: `TestOnlyExpiryWithinRetentionIsEarly`.

**Cost.** If all reachable replicas dropped the history early and one is down, the read fails as `unavailable` at its deadline. The mark is a byte
that a refusal did not use.
