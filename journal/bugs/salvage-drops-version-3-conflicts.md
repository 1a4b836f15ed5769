# A salvage can drop the conflicts of a version 3 `apply`

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** `dr reconcile apply` has conflicts before `upgrade finalize`, a salvage drops a range of request IDs, and `apply` runs again, even after `upgrade finalize`.
- **Symptom.** The rerun counts absent transactions as passed. With one damaged block, the rerun omitted 74 of 1,000 conflicts, in 2 of 2 runs. Without the damage, it listed all.
- **Cause.** From reading: version 3 stores a conflict only under its keys. `isProgressLost` ignores `lostConflictsSuffix` for a passed position, and `firstConflictSuffix` needs version 4.
- **Fix.** If the first `apply` ran below version 4, the mark makes the transactions of its generation `progress_lost`, processed or not.
- **Open.** A rerun before `upgrade finalize` reads no mark: `TestKnownIssueVersion3SalvageDropsReappliedPosition`.
- **Test.** `TestReapplicationConflictsAfterSalvageOfVersion3Conflict`. Its control now loses a record of another generation instead of another key, because the mark covers a generation.
  The script passes on real processes (one run).
- **Cost.** That rerun also lists the transactions that are present.
