# A salvage evaluated entries that depended on skipped steps

**Found by** a model-run independent test.

**How it showed.** After a crash and a salvage, puts that were acknowledged in sync were absent and unlisted, rejected withdrawals were applied, and the retry of a transfer credited the payee twice.

**Cause.** A skipped abort left its locks, but its keys did not count as skipped. A later write found them locked, had no effect, and changed the outcome of the next one. The request IDs of skipped steps got no record. Reapplications and jobs were exempt in the same way.

**Fix.** [One footprint](../design/footprint.md) for each command and step decides what is skipped, and skipped requests fail their retries.

**Test.** `TestRandomSalvagesAfterCrash` failed in 6 of 8 seeds without the fix, and passes 200 with it. `TestSalvageListsWritesAfterSkippedAbort`, `TestSalvageFailsRetryOfSkippedHome`, `TestSalvageListsJobAfterSkippedEntry` and `TestSalvageSkipsReapplicationAfterSkippedEntry` each have one case.

**Cost.** Longer listings, and more retries that fail with `partly_reverted`.

## Regressions of the fix

A model-run independent test found each of these.

**A later job deleted intact keys.** A revert of one unrelated key followed the skipped entry, and the salvage deleted 50 of 50 balances that were written after it. Every later job was abandoned, which made all later reads fail. Now a job runs unless its footprint overlaps, and otherwise adds that to the skipped one (`TestSalvageKeepsWritesAfterJob`). A job with an unreadable part or input is still abandoned.

**A completed `apply` of unrelated keys was undone.** The salvage removed 30 of 30 deposits, and a second `apply` listed them as conflicts. Every reapplication counted as dependent, although a client's transfer changes no progress of an export. Now it is skipped only for an overlap, or if a skipped entry may have changed that progress (`TestSalvageKeepsUnrelatedReapplications`).

**The retry of a skipped transfer of `apply` was `request_id_reused`,** and so `not-applied`, although the other shard had its part. Its record had the fingerprint of the attempt, and now has the client's, from the exported header (`TestSalvageFailsRetryOfSkippedReappliedPart`).

## Parts in intact shards

A model-run independent test acknowledged a transfer just before the crash. The salvage skipped its prepare, so the protocol aborted the intact shard's part, which no listing had.

The damaged shard does not know those keys, but the other shards keep their intents while it is stopped. The estimate now returns the skipped prepares, and the command reads the intents of the home and of its participants.
The token covers them. A shard that it cannot read has all its keys listed. The plan's format is unchanged, so the audit log has only the damaged shard's keys.

`TestSalvageListsAbortedPartsOfIntactShards` damages the home and a participant. `TestRandomSalvagesAfterCrash` used to wait 20 ms before its crash, and so never preceded a decision.
