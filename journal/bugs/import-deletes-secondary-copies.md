# `dr import` deletes intact secondary replicas

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** Both primary nodes of a shard die in sync, the operator imports their disks, and the rest of the primary site is lost 10 s later.
- **Symptom.** 16 of 32 shards had no replica, and 116 of 256 sync writes were lost, although the secondary site had held them all. With `dr recover` alone, nothing was lost.
- **Cause.** `shardImport.createReplica` forces a configuration with only the target. Its leader adds each secondary store as a new replica, for which `routeMessage` deletes the
  old one before the copy starts. `planImport` also prefers a stopped store to a running replica with the same last entry, because the lower serial wins a tie.
- **Fix.** The forced configuration keeps the best running secondary replica as a learner (`chooseSecondaryReplica`). It follows the log, or keeps its data until an image is installed.
  The tie is unchanged, because both logs have the same entries.
- **Elsewhere.** `dr recover` kept only the two best survivors, which can both be in the primary site during a move. It now keeps that learner too.
- **Cost.** One new field in each of the two requests. An earlier node ignores it, and behaves as before.
- **Still open.** An image that is merged from damaged replicas, or whose undo the import completes, can differ from a replica at the same index. A kept learner would
  diverge, so the import keeps none. A fix needs an image transfer that replaces a replica's identity atomically, which was not attempted.
- **Tests.** `TestImportKeepsSecondaryCopies`, `TestImportKeepsLaggingSecondaryCopy`, `TestRecoveryKeepsSecondaryCopy` and `TestKnownIssueSalvagingImportDeletesSecondaryCopies`.
