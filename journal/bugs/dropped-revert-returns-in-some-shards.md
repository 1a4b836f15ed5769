# A dropped revert returned in only some shards

**Found by** a model-run independent test.

**How it showed.** A promotion dropped a revert, and a client wrote one unrelated key. `apply` reverted all shards but that one, which split 15 of 100 transfers. Audits and backups noticed nothing. Without any client, snapshots during `apply` had 20 to 972 of 1,000 accounts reverted, and their backups verified.

**Cause.** Each shard's part was an independent transaction, and its record lacked the number of shards.

**Fix.** `apply` and `resolve` commit the shards together ([design](../design/dropped-rewinds.md)).

**Elsewhere.** `resolve` had the same fault for restores, and so had the export of a dropped resolution. A merged export omitted a restore whose request IDs had expired, and now takes it from the shard's jobs.

**Tests.** `TestDroppedRevertReturnsInAllShardsAtOnce`, `TestInterruptedApplyLeavesRevertInAllShardsOrNone`, `TestConflictInOneShardRefusesRewindInAllShards`, `TestRevertWithoutExportOfOneShardDoesNotReturn` and `TestTransfersAroundDroppedRevertsKeepTheirOrder`. The random recoveries fail if one run both applies and refuses a revert.

**Cost.** All shards are locked during the commit, and a run reads its files twice more for each command. The end marker in an export has a second counter.
