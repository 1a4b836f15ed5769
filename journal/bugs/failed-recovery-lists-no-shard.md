# A failed recovery listed none of the shards that it had forced

**Found by** a model-run independent test of recovery.

**How it showed.** `dr recover` failed midway and printed no report. The rerun listed only the remaining shards, so no report covered 20 lost sync writes.

**Cause.** A surviving leader appended an entry between the survey and the force, and its node then refused that shard and all later ones. The report existed only
in the memory of the command.

**Fix.** A node forces a log that extends the chosen one, and continues after a refusal. A failed run prints its report. The forced configuration records
the log that it continues, from which a rerun lists the shards of the earlier runs for the same dead disks.

**Elsewhere.** `dr import` lost its report in the same way, and has the same fix. A promotion stores its plan before it acts.

**Test.** `TestRecoveryForcesLeaderThatHasAppendedSinceTheSurvey`, `TestInterruptedRecoveryAndItsRerunListForcedShards` and `TestRandomForcedRecoveries`.
Three tests that expected an empty report from a rerun now require the same number of shards, and that the rerun changes none.

**Cost.** From cluster version 4 on, about 25 bytes for each of a shard's last 32 recoveries in each configuration. A rerun says `possible-data-loss`.
