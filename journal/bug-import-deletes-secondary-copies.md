# `dr import` deletes intact secondary replicas

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** Both primary nodes of a shard die in sync, the operator imports their disks, and the rest of the primary site is lost 10 s later.
- **Symptom.** 16 of 32 shards had no replica, and 116 of 256 sync writes were lost, although the secondary site had held them all. With `dr recover` alone, nothing was lost.
- **Cause.** `shardImport.createReplica` forces a configuration with only the target. Its leader adds each secondary store as a new replica, for which `routeMessage` deletes the
  old one before the copy starts. `planImport` also prefers a stopped store to a running replica with the same last entry, because the lower serial wins a tie.
- **Elsewhere.** From reading only: `dr recover` keeps the two best survivors, which can both be in the primary site during a move.
- **Status.** Open, and no fix was attempted.
- **Test.** `TestKnownIssueImportDeletesSecondaryCopies`.
