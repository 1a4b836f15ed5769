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

**Limits.**

- `apply` completes no split transaction, so its retry stays `partly_applied`, also after a repair with a new request ID.
- Shards expire their periods separately. After the 10 minutes of a request ID, the retry of a whole transaction from before a recovery can be `partly_applied`.
- A backup has no receipts, so a restored result is replayed without an inspection. A salvage starts none either.

**Tests.** split_retry_test.go in test/sim/transactions, and `Segment.CheckSplitRetries` in the random simulations and the independent check. The mutations are `split-*`.
