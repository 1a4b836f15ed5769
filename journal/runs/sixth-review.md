# A sixth review of changed checks and code

This review is model-labelled, by a reviewer that wrote none of these changes. It covers the parts of af52ba6 to ff3847b that are named below, which the
[fifth](fifth-review.md) did not. Nobody else has reviewed its own changes.

## Faults of the product

The first two tests fail without their fix, and each has a mutation.

| Fault | Change | Test |
|---|---|---|
| The writes of a blocked shard stay accepted after the failover, and filled the concurrency window. With 1,024 of them, each tick that was 10 ms late could stop the writes to all other shards of the node for 500 ms | The window has 1,024 more than the requests that outlast a failover, or a second without any completion. Without a failover, that one second remains | `TestBlockedRequestsDoNotFillWindow`, on a model of the queue |
| An export named no incomplete shard if the only store with its last entries had neither an applied state nor a usable log, and a rolled-back disk made the others seem a majority (seed 76 of `TestRandomPromotions`). It did fail, and named the store | The commit index in that store's log marks the shard as partial | `TestExportNamesShardWhoseCommittedEntriesAreUnreadable` |
| The import of an old export brings back expired keys, and only the end of one page implied that | It prints their number. The help and both pages say so | `TestCopyIgnoresPastExpiresAt` |

Those keys still return. Omitting them needs a wall clock, an early expiry is data loss, and `restore` behaves alike.

## Read without a finding

| Change | Reason |
|---|---|
| The decision at the expiry of the leases (I6) | Only the wake-up moved. The comparison is still strict, and the drift margin is part of the expiry |
| The oldest stalled writes first | It applies a prefix of each shard's committed entries, through the usual queue |
| Reused catch-up buffers | An oversized result is encoded into its own memory, and the transport copies each frame |
| Repair, checkpoint and disk health as packages | Compared function by function, except for the local repair and the salvage's source |
| Polling before the loop sleeps | The inbox is read again after its flag is cleared, so no wake-up is lost |
| The prompt voter and the hedge | They change only when a message leaves. Lazy frames with a read need cluster version 3 |
| The queue of third-voter steps, incremental neighbors, the filter tests of an expiration, the history's merge interval | Shared state changes only serially, and a batch's own writes precede its cached absences |
| The position of a dropped write of a lower term | It lies in the promoted log's last term. A best log with an entry of that term would share all earlier entries with it |

A promotion orders settings by a version that an older binary reports as zero. During an upgrade it therefore prefers an upgraded node's settings, even older ones.

One cost remains: while any reachable peer has been overloaded for longer than `ApplyTimeout`, a hung log disk is reported after that timeout, five times as late as usual.

## Thresholds

A build overlay lowered these constants, most to 1 or 2, so that a few shards can exceed them. No coverage was measured.

| Package | Constants |
|---|---|
| `epoch`, `catchup`, `repair`, `node`, `failover` | `closureStepCount`, `minResumeCount`, `MaxCopyCount`, `minDrainSize`, `ImportChunkSize` |
| `partition` | `firstGroupedShard`, `shardGroupSize`, `maxHedgedWriteCount`, `maxInlineEntryCount`, `maxLookupEntryCount`, `maxDirtyCount`, `prefetchCount`, `maxTaskReadCount`, `oldestWriteDivisor` |
| `kv` | `maxPointDeleteCount`, `maxArchiveBufferGrowth` |
| `engine` | `sealedRecordStepCount`, `maxRepeatedReadCount`, `maxPrefetchDepth`, `maxLocationBlockCount` |

150 seeds each of the random faults, promotions and faults with third voters passed. So did `-seeds 100` of every random test on 4b97652, with `minThirdVoterStepCount` and
`maxGenerationCount` lowered too.

Only read: `minWindowSize` (the first fault above), the request queue's limits, `minFrequentGetCount`, the socket's `maxChunkSize`, `maxMissingMemberCount` and `residentLogSize`.
Not checked: `minOffloadRate`, `minParallelFlushProcessorCount`, `maxCompressedBlockSize`, `maxConcurrentRefetchCount`, and the engine's other sizes of reads ahead.

## Changed checks

| Change | Judgment |
|---|---|
| `overload` sends from four processes | Too lax: the times of a refusal and of any request (I10) were checked for one. Restored for all. The history still covers a quarter of the load |
| Goodput by the time of the acknowledgment | Sound. The peak is counted alike |
| The read flood's peak excludes the writes | Stricter |
| A refused rerun after a true statement | Too lax: it needed no amendment. Now the report must have one |
| The export of an unavailable shard counts as merged | It trusted the export's own list of those shards. Now the report must agree |
| No transaction for a shard without a running replica | It applied to every test of a large removal. Now only to those that stop replicas |
| The codec generators omit `expires_at` without `ttl` | Nothing tested the decoder's refusal, and a response's two fields were no longer independent. Both restored |
| The random test with third voters excuses a shard without an intact copy | Reverted. Damage after a trim could make the old check fail wrongly, but no known seed does, and the excuse hides the fault of seed 10005684. That seed and 400 others pass. `TestRandomFaults` still has this excuse |
| `CheckRefusal` uses what the survivors know | Sound. A promotion cannot use more, and a refusal for a missing write still needs both an unknown disk and an unproven shard |
| `TestExportHasWritesOfThirdVoter` waits for the lazy follower | As strict. Only its setup changed |
| An interrupted transaction has two or four keys | Sound, as the fifth review found |
| A corrupt replica beside a damaged disk requires only what the intact replicas export | Sound. That rule already held without the damaged disk |
| The recovery model accepts a hold of writes that a survivor still has | Sound. It now also compares `hold_writes`, and a directed test covers the choice among survivors |
| `TestPausedVoterDelaysNoAsyncWrite` | Weakened twice, and restored by 32492d4 |

## Duplicates

Of 36 pairs, three were copied test setups, which are now shared. Two radix sorts remain, of shards and of key prefixes. A common one would call a function for each item
of each pass on the write path; that cost was not measured. The rest are imports, constants, short test openings and generated code.

## The commits after df149a4

A further model-labelled review found the changed tests of 47222a5 and 0fca89b as strict as before.

| Finding | Change |
|---|---|
| The order of a promotion's settings was not transitive once some had no version, so stale ones could win | One selection among all replies, with a unit test |
| By reading, an export dropped the origins of a restored request ID | It omits such records, like those with a scope. There is no directed test |
| The unit test for the mutation `catch-up-average` did not cover the site's budget | It does |
| By reading, a merged export omits the request IDs of a dropped `apply` if a salvage has lost its position record | Open; see [composed-recoveries.md](../design/composed-recoveries.md) |
