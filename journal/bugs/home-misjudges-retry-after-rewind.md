# The home misjudged retries after a restore or a revert

**Found by** a model-run independent test.

**How it showed.** After a revert by prefix, 100 of 100 retries of whole or absent transfers failed with `partly_reverted`. After a further restore into twice the shards, 24 of 200 split transfers credited their payee again.

**Cause.** The home guessed the keys of the other shards, and those read their receipts only after a recovery or a restore.

**Fix.** Each shard judges its own keys ([design](../design/retries-after-rewinds.md)).

**Elsewhere.** `restore --overwrite` of a backup from before the transaction kept its extra key, which the retry added to again. A second execution replaced the receipt of the first, so a retry failed after a revert to the first.

**Tests.** `TestRetryAfterPrefixRevertFollowsAllItsKeys`, `TestRetryOfSplitPaymentAfterRestoreIntoMoreShards`, `TestRetryFindsRevivedPartOfEarlierExecution` and `TestRetryOfTransferReplaysAfterRevertedRestore`. The bank's checker no longer accepts `partly_reverted` after a revert of one ledger.

**Cost.** The retry of a removed transaction takes a second attempt, which prepares the home first.

## Regressions of the fix

A model-run independent test found both. `TestRandomRetriesAfterPartialReverts` shows both: it compares each retry with the keys, after random reverts that split transactions and after a promotion. No earlier random test let a revert split one.

| How it showed | Cause | Fix |
|---|---|---|
| About 22% of the retries of partly reverted transfers were replayed as successes | Another shard rejected its prepare before the home voted. The decide of that rejection found the success by the first key alone, and the inspection skipped the home | A success from such a decide is inspected in the home too. That costs one entry, beside those of the other shards |
| After a revert and a promotion without a loss, 85 of 100 retries failed with `partly_applied` | Any receipt from before the home's recovery counted as a loss by that recovery | The home reports the epoch of its last success. Only a later receipt gives `partly_applied` (`TestRetryOfSplitSecondExecutionIsPartlyApplied`) |

## After a reapplied or resolved revert

A model-run independent test found both cases.

**Reapplied, fixed.** `apply` put back transfers and a revert that had split them, and 93 of 100 retries were replayed as successes. The receipt of a reapplied part has a version of the new site, which the old site's `EndVersion` exempted from the revert.
From version 6 on, the inexact rewind of a reapplied revert exempts only the old site's later versions, and its epochs bound the new ones. `TestRetryOfTransferSplitByReappliedRevertFails` checks that.
The cost is a needless `partly_reverted` for the retry of a later write with a new version, within the prefix. Rewinds that entries of version 5 store are unchanged.
That cost is an open regression. In a shard where the revert changed no key, it covers every write from the promotion until `apply`: 80 of 80 such retries failed in a further independent test, and none on dc4230ee.
`listRevertRewinds` starts the rewind at the generation's first version. Starting at the shard's first reapplied version would exclude the writes before `apply`, but not those beside it. The README's test covers only an earlier write.

**Resolved, open.** `resolve --apply` of a dropped revert stores no rewind, so the retry of a write that it has removed is replayed as a success (`TestKnownIssueRetryAfterResolvedRevertReplaysRemovedWrite`).
An inexact rewind would refuse that retry. But the export of a later removal would list it as the end of a revert, and it would make the presence of later conflicts unknown. Both need a design.

## After a second promotion

A model-run independent test found both cases on real processes. Both are open and have no test. Each needs transfers and a revert of their credits in async, a site loss, `apply` outside sync, and the loss of the other site.

**The revert is split, a regression.** With only some of 16 shards replicating during `apply`, the revert returned in 10, and 78 of 200 credits stayed. Its writes are renumbered, but its end and write marker keep the old version, so `unitBuilder.listItems` puts them in different units. The proposed fix gives both the unit of the reapplied `Rewind` record.

**Retries succeed falsely, also on dc4230ee.** With the whole `apply` dropped, 200 of 200 retries succeeded without their credit. By reading, the inexact rewind exempts all versions of the second generation. The proposed fix sets `FirstVersion` to the first version of the generation after the one that issued the end.
