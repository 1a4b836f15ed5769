# Acknowledged writes on surviving disks were unproven

**Found by** a model-run independent test of recovery.

**How it showed.** After a second disaster, all 60 acknowledged writes were `unproven` although every disk was exported. With one of three disks, writes that had committed 20 s before the loss were `unproven` too.

**Cause.** A node stored its commit indexes only at a checkpoint. With a majority of the disks missing, the export puts back only what is known to have committed.
And the stale index preceded the first promotion, so the voters of the site lost then counted as a missing majority.

**Fix.** Each node logs the commit indexes that have advanced every 100 ms, in the existing record. The voters before a forced configuration no longer count, which also covers disks that an earlier release wrote.

**Elsewhere.** A promotion, `dr import` and `inspect` read the same stored index, and get the newer value. A write of the last 100 ms or so stays `unproven` without a majority of the disks:
its acknowledgment precedes any record of its commit, and the missing voters may have overwritten an entry that looks the same.
In one run that killed the site right after its last write, 44 of 273 acknowledged writes of the exported disk's shards were not restored. The export exited with 1 and named the shards, and
`apply` listed conflicts. No earlier record can end this: a write commits without one of its three voters, so that voter's disk never has to know. Applying such entries anyway could execute
a write whose retry was rejected.

**Test.** `TestExportFromOneOfThreeDisksRestoresAcknowledgedWrites` and `TestVotersBeforeForcedConfigurationAreNotMissing`.

**Cost.** About 25 bytes of log for each written shard every 100 ms, and at most 10 more syncs a second. An idle node writes nothing. The effect on throughput is not measured.
