# Deciding presence from pinned request IDs

**Problem.** `apply` inferred from several witnesses whether the promoted site had executed a dropped transaction: the versions of keys, tombstones of retries, and records of retained intents.
Each covered some shapes of transaction for some time. None covered an entry that only the secondary site had stored, or a retry after three periods, and a resolution read fewer of them than `apply`.

**Decision.** The request ID at the home, and the receipt elsewhere, are the evidence. The promotion marker starts a *pin*: the periods that expire stay stored until the recovery's record is closed.
One function, `loadPresence`, answers absent, present or unknown for a transaction, a part and a resolution. A success counts only if the old site could not know it, because a client may reuse an ID after the window.

| Question | Chosen | Rejected, by argument only |
|---|---|---|
| Which periods | All until the release, up to a limit | Five, which leaves a later retry undetected. All without a limit: 130 GB a day at 60,000 writes/s |
| The limit | 2^28 request IDs for the cluster and 2^22 for a shard, in the marker. At least five periods, at most 4,096 | One constant for a shard, whose total would depend on the shard count. Free disk space, which differs between replicas |
| Where a retry is stored | Where it is anyway | A tombstone for each request, which needs one lookup but a second write. A Bloom filter for each period, which one entry cannot build |
| Beyond the evidence | `possibly_applied`, unless a written key still has its version from before the promotion | Taking it for absent, which books twice |
| A put with an unknown presence | `uncertain`, but `--apply` executes it, because its result does not depend on the answer | A refusal |
| An execution that a restore or a revert covers | Unknown | Present, which silently omits a write that the keys lack |
| Entries of version 5 | A frozen copy, `reapplyv5`. 400 random logs give the results and checksums of the release | Version flags in the rules |

The tombstones of retries stay. They hold the rejections that store no request ID, and they are the only evidence after a promotion of version 5.

**Cost.**

- No write in normal operation, and one entry in each shard for the release.
- While the record is open, 25 bytes for each write, plus the receipts, which the limit does not count. The limit is 6.7 GB for one copy of all shards.
  It lasts 75 minutes at 60,000 writes/s, 3 days at 1,000 and a month at 100. After that, a dropped addition to a changed counter must be repeated in the application (`TestKnownIssueFullPinLeavesDroppedAdditionUndecided`).
- A transaction reads each pinned period. With 1,000 periods of 11 requests, its dry run took 0.24 ms (`BenchmarkPresenceLookup`, one run on a busy machine). Full periods were not measured.
- A consistent promotion and a salvage also read the pinned periods.
- Formats: the marker, the release, the reapplication entry, the shard's record, old periods in an image, and `fingerprint` in an exported part.

**Left.** A promotion of version 5 has no pin, so its late conflicts can be `possibly_applied` although no client has retried.
