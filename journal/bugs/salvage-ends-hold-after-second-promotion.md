# A salvage hides a partial transaction of the previous promotion (open)

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** `dr reconcile apply` is interrupted within a large transaction, a second promotion retains its first parts, and a salvage then drops its position.
- **Symptom.** `dr resume-writes` exits with 0, although the shard has only those parts. `export` had over 1,000 credits and no debit in 2 of 2 runs. Without the damage, `dr resume-writes` was refused.
- **Cause.** From reading: `findLostTransaction` ignores the mark of any promotion but the last, although `ListPartlyAppliedShards` also queries the one before.
- **Status.** Open, and no fix was attempted.
- **Test.** `TestKnownIssueSalvageEndsHoldAfterSecondPromotion`.
