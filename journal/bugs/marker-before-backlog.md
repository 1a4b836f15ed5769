# Recovery markers preceded the backlog

**Found by** a model-run independent test of the core.

**Symptom.** After a burst above the link's capacity during maintenance, the return to sync stalled writes for 7 to 22 s, and async started again.

**Cause.** A member counted as current within 1,024 entries of each shard. The backlog was in the connections, spread over all shards, and after its marker a shard's writes waited behind all of it.

**Fix.** A node sums the committed bytes that it has pipelined to the other site without an acknowledgment. Above 512 KiB it appends no marker, unless no member has been a second late for 2 s,
which is the state of a busy, wide link. A pulled backlog already deferred the markers.

**Test.** `TestMarkerWaitsForBacklogInConnections`.

**Cost.** Sync can return 2 s later. While the writes exceed the link's capacity, the cluster stays in sync-recover.
