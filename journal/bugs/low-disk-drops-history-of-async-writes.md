# `disk-low` made async writes unrecoverable

**Found by** a model-run independent test.

**How it showed.** After 75 s at `disk-low` behind a cut link, `apply` put back 0 of 200 transfers and 0 of 200 puts, from intact disks. No write had been refused.

**Cause.** At that level a primary node dropped both its archive and its history above the floor. An export needs one of them.

**Fix.** A primary node keeps the history above the floor for as long as that costs no put. The archive still shrinks.

**Test.** `TestLowDiskKeepsAsyncTransfersRecoverable` and `TestHistoryYieldsToDiskSpace`.

**Regression of the fix.** The first fix kept that history until `disk-full`. A model-run independent test then had 1,294 of 12,800 puts refused in an outage of 200 s, in bursts, and the history was dropped all the same. The release before it refused none.
Now a primary node at `disk-low` drops it below 2.5 reserves, or if the lowest loss of free space in three intervals of 10 s would reach `disk-full` within 30 s. A fixed threshold alone leaves a fast load too little time, and one interval would mistake a large file for a load. Once that history is incomplete, the node drops it from `disk-low` on, until the floor has passed the gap (`TestPrimaryHistoryYieldsOnlyToSustainedGrowth`).

**Cost.** A load that starts less than 30 s before `disk-low` has only half a reserve of margin.

**Final fix.** Near `disk-full` the node still dropped the history, to keep accepting writes that it could then not export. Outside sync, a primary node now keeps it at every level, and refuses puts with `disk_full`.
No delete frees space then, so the operator adds space, restores the link, or sets `drop_async_history`, which selects the rules above. They also apply in sync and below cluster version 6, which has no such setting.
The cost is availability in a long outage. `TestFullDiskKeepsAsyncTransfersRecoverable` and `TestFullDiskReleasesAsyncHistory` show both sides.
