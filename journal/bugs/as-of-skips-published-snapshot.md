# `as_of` skipped a published snapshot

**Found by** an independent test of the clients (model-labelled).

**How it showed.** The only node with leaderships answered `POST /v1/snapshot` and was killed. The returned time then selected the previous snapshot, and so an older value, in 24 of 24 reads.

**Cause.** The catalog had no commit rule. The coordinator answered before any disk had the record, and sent it only to leaders. Its successor looked for newer records only in the answers to its poll,
which ends as soon as all shards are counted. Catalogs only append, so the gap stayed. A former coordinator could also keep a periodic snapshot that the others had skipped, and then answered differently.

**Fix** (`internal/protocol/epoch/catalog_commit.go`).

- A member supports a round only once it has stored the leader's catalog. A time selects only a record with a successor, so a majority has stored that record.
- For a requested snapshot, the coordinator sends the record and repeats its claims before it answers.
- Any message that shows a newer catalog abandons the round. The successor needs the support of a majority, so it learns of every committed record.
- A node whose record was skipped marks it as uncommitted. No time selects it, and it is not passed on. It stays in the catalog, because the floor or a token can name it.

**Elsewhere.** `export` and `revert` use the same search. A backup's list of restorable times now omits uncommitted records. A fetch leaves no gap, because it starts at the node's newest record.
From the code, a record can still be skipped while an earlier binary coordinates, or when every node that stored it is lost.

**Tests.** `TestTimeSelectsRequestedSnapshotAfterCoordinatorCrash`, `TestNoTimeSelectsSnapshotThatOnlyFormerCoordinatorKnows`, and `catalog_commit_test.go`.
The setup of the two `TestIncrementalBackupFindsBase...` tests relied on this bug. They now use a periodic snapshot as the base, with the same assertions.
The new timing also exposed a fault in the setup of `TestFollowerThatLostItsLastBatchDefersToLongerLog`, in 4 of 100 seeds before this fix and 5 after it: an unrelated batch of the leader stored
the witness that must not exist. The leader now crashes before that write, and the heartbeats that echo the witness are dropped. Seeds, limits and assertions are unchanged.

**Cost.** A requested snapshot takes one more round trip and log write. `kindRecords` uses a field that was zero, and there is one new named record. Earlier binaries ignore both.
