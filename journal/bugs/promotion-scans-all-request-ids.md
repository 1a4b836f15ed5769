# A consistent promotion took time in proportion to all request IDs

- **Found by** an independent model-run test on real processes, and by the run on 60 machines.
- **Symptom.** After 10 busy minutes, the first write came 16.5 s after the fence, and shards refused requests for over 63 s.
- **Cause.** Request IDs are stored in the order of their IDs. The planner scanned all those of a shard twice. The survey scanned them too, and began to rebuild their filters.
  One thread of each node surveyed, and one planned all long removals. Each epoch with a transfer read 256 KiB of commit records again.
  Clients sent each probe of a locked shard to three replicas, so the refusals took the CPU from the removals.
- **Fix.** See [the cost of a removal](../design/removal-cost.md).
- **Tests.** kv: `TestRemovalReadsNoBlocksOfRetainedRequestIDs`, `TestRemovalMatchesFullScanOfRequests`. removaldriver: `TestRemovalsArePlannedOnAllLanes`.
  Simulation: `TestSurveyOfManyRemovedKeysReadsOneShard`, `TestLockedLeaderNamesItself`. router: `TestLockedShardGetsFewProbes`. failover: `TestProbeWaitsOnceForSilentNodes`, and in the simulation `TestPromotionDoesNotWaitAgainForFencedSite`.
- **Elsewhere.** Incremental backups and `dr reconcile` read the request IDs from an epoch on, and now skip the same blocks.
- **Cost.** 16 bytes of memory for each block of request IDs, and about 1% of a write's CPU time. A large removal is [counted only by its export](large-removal-undercounted.md).
