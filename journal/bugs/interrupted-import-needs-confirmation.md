# The rerun of an interrupted `dr import` asks for `--confirm-data-loss`

- **Found by** `TestRandomRecoveries` with seed 45001726 on d1114de5. It was not tried on real processes.
- **Trigger.** In async, a shard's leader and its third voter die, and their disks are imported. The target has the shard's other primary replica, and restarts during the transfer.
- **Symptom.** The rerun leaves out the shard with `ErrCopiesIncomplete`, and the shard stays unavailable. With `--confirm-data-loss` and the same directories it continues with every acknowledged write.
  Until then, only the stopped store has the data of the async writes. 05ac875e behaves the same.
- **Cause.** `shardImport.WriteChunk` deletes the target's replica at the first chunk. `hasEveryCommittedEntry` had counted that replica, and `listLogs` omits the log-only replica of a stopped store,
  so the rerun finds one of three voters.
- **Status.** Open, and no fix was attempted. The controllers could record the proven log at the placement, or the target could keep its replica until the image is durable.
- **Test.** `TestKnownIssueInterruptedImportNeedsConfirmation`.
