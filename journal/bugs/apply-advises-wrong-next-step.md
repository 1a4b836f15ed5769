# `apply` advised a wrong next step

- **Found by** an independent model-run test, as a lead. Both cases were then reproduced on real processes.
- **Symptom.** After the rejoin, `apply` still advised `dr rejoin`, or `dr resume-writes` if the promotion had held writes. After `earlier_export` conflicts it said that only the application can resolve them,
  and advised resuming writes, although the earlier export can still put those transactions back.
- **Cause.** The step came only from the promotion's report and the number of conflicts.
- **Fix.** It comes from the current status, and from the report only without one. After an `earlier_export` conflict, the first step applies the earlier export and then the same files.
- **Elsewhere.** `dr resume-writes` and `dr rejoin` already read the status, and `dr reconcile` always advises `apply`.
- **Test.** internal/cli: `TestStepAfterApplyFollowsCurrentStatus`, `TestStepAfterEarlierExportConflictAppliesBothExports`.
- **Cost.** One status request at the end of `apply`.
