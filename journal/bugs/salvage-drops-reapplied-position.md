# A salvage drops the position of `apply`

- **Found by** an independent model-labelled test of the operator's tools, on real processes.
- **Trigger.** After `dr reconcile apply`, an index block of request IDs is damaged on every replica. The operator confirms a salvage, and runs `apply` again.
- **Symptom.** The put of a hold applied twice, and the transaction that had deleted it was a conflict, so the hold existed beside its credit, in 2 of 2 runs.
  Without the salvage, the rerun changed nothing.
- **Cause.** The position is a record of `reapplicationPeriod`. `SalvagePatch.computeLostRequests` covers only the other periods, so a lost position reads as zero.
- **Fix.** `MergeReplicas`, which `dr import` uses too, stores a mark for each generation whose position is in the loss. The shard then lists that generation's transactions as `progress_lost`.
  `salvage` omits the marks of the last promotion if the audit log shows no `apply`, `restore` or `revert` since, so a first `apply` still works.
- **Elsewhere.** The mark also covers the conflict records and superseded ranges beside the position. If only records of keys are lost and the shard has had a conflict, its unprocessed transactions are `progress_lost`.
- **Open.** Before `upgrade finalize`, replicas of version 3 would ignore the mark and diverge, so none reads it.
- **Test.** `TestReapplicationConflictsAfterSalvageOfPosition`, `TestSalvageOfConflictKeyAffectsOnlyUnprocessedTransactions`, `TestKnownIssueVersion3SalvageDropsReappliedPosition`, and recovery: `TestApplyAfterSalvageOfItsPosition`.
  The script passes on real processes (one run).
- **Cost.** Up to three more reads for each reapplied command. After a lost position, the application must also resolve the transactions that no run had reached.
  `dr import` does not read the audit log, so it marks a lost range even if no `apply` has run.
