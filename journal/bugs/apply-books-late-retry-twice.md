# `apply` booked a late retry twice

- **Found by** a model-run independent test.
- **Symptom.** A client repeated a dropped addition and a transfer after 23 minutes. An `apply` 34 minutes later booked both again, and exited with 0.
- **Cause.** A shard recorded retries only for three periods after the promotion, and still took that record for complete. A rejected late retry had the same gap.
- **Fix.** The [pinned request IDs](../design/request-pins.md) cover the whole time in which the recovery is open. Beyond their limit the conflict is `possibly_applied`.
- **Test.** sim/transactions: `TestLateRetryIsNotBookedAgain`, `TestApplyAfterReleaseListsPossibleRetries`, `TestLateApplyDoesNotRepeatPartOfSplitRetry`. kv: `TestPinKeepsRetriesUpToItsLimit`, `TestRejectionInPinnedPeriodIsConflict`.
- **Cost.** Disk space while the recovery is open; see the design.
