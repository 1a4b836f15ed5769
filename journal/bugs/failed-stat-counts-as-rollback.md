# A failed stat counts as a rollback

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** A node that missed a promotion starts, and the `stat` of `rolled-back` in its quarantined store fails with a transient `EIO`.
- **Symptom.** The shard did not resume after the fault had ended, in 4 of 4 runs. `dr readmit` restored it with all writes. Without the fault, it resumed by itself.
- **Cause.** `IsMarkedRolledBack` returns true for that error, and `loadFencedStore` caches the result. No round fails, so the sources are not listed again, and every offer is `Incomplete`.
- **Status.** Open, and no fix was attempted.
- **Test.** `TestKnownIssueFailedStatCountsAsRollback`.
