# A salvage ends the hold of a partly applied transaction (open)

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** `dr reconcile apply` is interrupted within a large transaction, and a salvage then drops its position.
- **Symptom.** `dr resume-writes` and `export` exit with 0, although the shard has only the first parts. The salvage lists no key of it, and a rerun lists it as `progress_lost`. Clients saw 1,001 credits and no debit in 2 of 2 runs. Without the damage, `dr resume-writes` was refused.
- **Cause.** From reading: `findPartialTransaction` and `FindPartialEpochs` read the position, but not the mark of `lostPositionSuffix`.
- **Status.** Open, and no fix was attempted.
- **Test.** `TestKnownIssueSalvageEndsHoldOfPartialTransaction`.
