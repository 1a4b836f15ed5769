# `disk-low` made async writes unrecoverable

**Found by** a model-run independent test.

**How it showed.** After 75 s at `disk-low` behind a cut link, `apply` put back 0 of 200 transfers and 0 of 200 puts, from intact disks. No write had been refused.

**Cause.** At that level a primary node dropped both its archive and its history above the floor. An export needs one of them.

**Fix.** Every node keeps the history above the floor for as long as it accepts puts. The archive still shrinks.

**Test.** `TestLowDiskKeepsAsyncTransfersRecoverable` and `TestHistoryYieldsToDiskSpace`.

**Cost.** In a long outage, a primary node can reach `disk-full` and refuse puts until it has reclaimed that history.

**Open.** At `disk-full` the node still drops it (`TestKnownIssueFullDiskMakesAsyncTransfersConflicts`). Otherwise no delete could free space outside sync, so a full disk would refuse puts until the other site returns or the disk grows. That alternative was not built.
