# A blocked shard made its node shed other writes

- **Found by** a model-run independent test of the last corrections. The previous release has it too.
- **Symptom.** Under the manual policy, 402 writes waited in a shard without secondary replicas. Its leader refused 91 of 100 puts to other shards, at 20 per second.
- **Cause.** The limiter took the blocked writes for a growing queue. Each completion set the limit of 256 requests again, which they exceeded.
- **Fix.** Each tick counts the writes of blocked shards that send nothing to the other site. They are neither growth nor part of the limit, and their return to the queue is no growth either.
  A starved node counts them during a failover, because it also suspects healthy peers.
- **Tests.** sim: `TestBlockedShardShedsNoOtherWrites`; overload: `TestBlockedRequestsStartNoLimit`, `TestBlockedRequestsDoNotFillLimit`.
- **Cost.** One pass over the waiting shards in each tick while one is blocked; not measured. The hard limits still bound those writes, and a shard accepts none once it has been blocked for `max_write_stall`.
- **Elsewhere.** Both windows already omit blocked writes. A read leaves its limiter at its deadline.
