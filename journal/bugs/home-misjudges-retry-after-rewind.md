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

Model-run independent tests found these. All had one cause: a request that returns got a new epoch, and the rewind guessed the old one from versions. Requests now keep their [past epochs](../design/past-epochs.md).

| How it showed | The wrong guess | Test |
|---|---|---|
| `apply` put back transfers and a revert that had split them, and 93 of 100 retries were replayed as successes | The receipt of a reapplied part has a version of the new site, which the old site's `EndVersion` exempted | `TestRetryOfTransferSplitByReappliedRevertFails` |
| After the first fix, 80 of 80 retries of writes between the promotion and `apply` failed with `partly_reverted`, and none on dc4230ee | The rewind covered all versions of the new site | `TestReappliedRevertsKeepWriteOfPromotedSite` |
| After a second promotion had dropped the whole `apply`, retries succeeded without their credit: 200 of 200 in one run, and 14 of 200 in another | The rewind exempted all versions of the second generation | `TestRetryOfTransferSplitByTwiceDroppedRevertFails`, and `TestRetryOfTransferSplitByRevertWithoutPastEpochsFails` for the data of version 5 |
| The retry of a write that a second revert had removed failed with `partly_reverted` | Versions cannot tell whether one revert has undone another | `TestRetryExecutesAfterSecondReappliedRevert` |
| After `resolve --apply` of a revert or a restore, the retry of a removed write was replayed as a success | A resolution stored no rewind | `TestRetryAfterResolvedRevertExecutesRemovedWrite`, `TestRetryAfterResolvedRestoreFailsOnlyForItsKeys` |

The same tests found that a [second promotion split a reapplied revert](second-promotion-splits-reapplied-revert.md).
