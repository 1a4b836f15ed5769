# `resolve --apply` repeated an addition after a salvage

- **Found by** a model-run independent test.
- **Symptom.** The salvage of an unrelated key made a retried payment `uncertain`, and its resolution booked it twice. After a salvage of request records, a resolution repeated a restored transfer.
- **Cause.** A salvage drops all tombstones, which held the retries, and it can drop the range of a restore. A resolution took each missing record for an absent one.
- **Fix.** The retry is in the [pinned request IDs](../design/request-pins.md), which only their own damage removes. A salvage marks that loss, and a resolution then ends with `possibly_applied`. So it does after the loss of the ranges.
- **Test.** sim/transactions: `TestSalvageOfOtherKeyKeepsSuccessfulRetry`, `TestSalvageOfPinnedRetryRefusesResolution`. sim/recovery no longer looks such a transfer up before it resolves it.
- **Cost.** After a salvage of any request ID, the additions to changed counters of that shard must be repeated in the application.
