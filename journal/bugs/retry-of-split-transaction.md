# The retry of a split transaction succeeded, or repeated a part

This analysis is model-labelled.

**Found by** the random promotions of examples/ledger, whose test then excluded the case.

**Symptom.** `dr promote --consistent=false` kept a transfer in only one of its shards. Simulations showed four wrong results:

| Kept | Then | Result |
|---|---|---|
| The home's part | A retry, also with both sites or an outdated recovery token | Success, without the credit |
| The other part | A retry | Success, with two credits |
| The other part | A retry after the funds were gone | `out_of_bounds`, although the credit was there |
| The other part of a retry, after a second promotion | `apply` of the first export | Two credits |

**Cause.** Only the home knew the request ID, and its record stood for all shards.

**Fix.** Each other shard stores a *receipt* with its part: the command's fingerprint, in the periods of the request IDs. A prepare that finds one from before the home's last recovery
is rejected. After a recovery, a replay or a rejection waits for an *inspect* step in each other shard with writes. Either gives `partly_applied`, and `apply` gives `parts_missing`.
An undo deletes the receipts of the parts that it removes, and a revert covers them like request IDs. Forced recoveries and imports take the same path.

| Rejected, by argument | Why |
|---|---|
| Completing the missing parts | Their conditions and bounds may fail by now. The operator may also have completed them, as `dr audit` advises |
| Comparing the home's votes with each shard's recoveries | It finds no part whose home was dropped, and a home stores at most 64 votes |
| Receipts only outside sync | A promotion without a disk, or a forced recovery, also splits transactions from sync |
| Joining the commit records during the promotion | A shard may have no history, and writes would wait for it |

**Cost.** One record of about 45 bytes for each other shard with writes, for 20 minutes, and up to 9 more bytes in its prepare. A prepare reads receipts only for that long after a promotion,
or if its home alone has had a forced recovery. In a cluster with any recovery, a replay or a rejection takes one more commit, and needs all its shards. None of this was measured.

**Review.** Three more cases gave wrong results:

| Case | Result | Fix |
|---|---|---|
| A salvage lost a key or the intent of another shard, or a revert of one tag removed its part | Success | Every stored success is inspected, for all keys of each part. The home cannot know of those events |
| The backup of a split transaction was restored | Success without a part, or a part twice | A backup holds each receipt as a request ID, so scopes and origins apply to it. With another shard count the home has foreign keys, so it inspects itself |
| One shard had expired its record of a whole transaction from before a recovery | `partly_applied` | A shard stores the epoch in which its last expired period ended. A missing record up to that epoch proves nothing, so the answer is `partly_reverted` |

Replaying a success in the last case needs permanent records of the parts that each recovery dropped, aborted or undid, and any omission would be a false success. Executing it again would
write a part twice. A replay now takes one more commit and needs all its shards in every cluster, and a backup has one more record for each other shard with writes. Neither cost was measured.

A receipt that a salvage loses counts as a lost request ID, or a later recovery of the home would repeat its part. A restore of one tag into another shard count adds a receipt for each success,
because it reaches only one shard, which may no longer be the home.

**Limit.** `apply` completes no split transaction, so its retry stays `partly_applied`, also after a repair with a new request ID.

**Tests.** split_retry_test.go and split_retry_loss_test.go in test/sim/transactions, split_retry_test.go in test/e2e/snapshots, and `Segment.CheckSplitRetries` in the random simulations and the independent check. The mutations are `split-*`.
