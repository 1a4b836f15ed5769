# A rebuild filled the disk, and a drain onto a full one never ended

**Found by** model-run independent tests of storage and of operations.

**Symptom.** A node with a disk that was 55% full rebuilt beside its quarantined store until its shards refused puts. `node drain` waited without end for a full destination.

**Cause.** Catch-up was limited only below one reserve, while puts stop at two. The command took only failed nodes and unavailable shards for faults.

**Fix.** From `disk-low` on, an empty replica is filled only if it fits above 2.5 reserves. That covers rebuilds, repairs and moves. Otherwise the node raises `catch-up-blocked`,
and a leader does not refuse puts for a member that holds nothing. The commands that wait for moves fail and name that alarm's nodes after 30 s without progress.

The first version trusted the measured free space, and still reached `disk-full` in one of three runs: about 30 MiB had been pulled but not written. The limit now subtracts the recent pulls.

**Tests.** `TestNewReplicaLimitCountsUnflushedPulls`, `TestRebuildLeavesDiskSpaceForPuts`, `TestWaitEndsWithTheCauseIfOnlyAnOperatorCanHelp`.

**Cost.** A rebuild that would end between one and 2.5 reserves waits for the operator, with fewer copies meanwhile. The node stays close to `disk-full` until the quarantined store is purged.
