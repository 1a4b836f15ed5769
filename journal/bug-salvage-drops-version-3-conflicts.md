# A salvage can drop the conflicts of a version 3 `apply` (open)

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** `dr reconcile apply` has conflicts before `upgrade finalize`, a salvage drops a range of request IDs, and `apply` runs again, even after `upgrade finalize`.
- **Symptom.** The rerun counts absent transactions as passed. With one damaged block, the rerun omitted 74 of 1,000 conflicts, in 2 of 2 runs. Without the damage, it listed all.
- **Cause.** From reading: version 3 stores a conflict only under its keys. `isProgressLost` ignores `lostConflictsSuffix` for a passed position, and `firstConflictSuffix` needs version 4.
- **Status.** Open, and no fix was attempted.
- **Test.** `TestKnownIssueSalvageDropsVersion3Conflict`.
