# A busy shard showed as unprotected

**Found by** a model-run review, and reproduced on real processes.

**How it showed.** With one shard at 93,000 writes a second, 5 of 115 statuses called it unprotected.

**Cause.** A member counted as current only within 1,024 entries of the commit index, which was 11 ms of writes.

**Fix.** The protection and the replication state of a shard compare a replicating member with the commit index of less than 0.5 s ago. One further run, at 69,000 writes a second, had no such status among 102.

**Elsewhere.** Changes of voters keep the strict rule. A member that has to pull its backlog still counts as behind.

**Test.** `TestBusyShardIsUnprotectedOnlyIfVoterStaysBehind`.

**Cost.** A member that falls behind shows up to 0.5 s later.
