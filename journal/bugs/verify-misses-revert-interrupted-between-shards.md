# `backup verify` accepts a revert that was interrupted between shards

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** A `revert` is killed when some shards are finished and no other has started to write. A backup follows.
- **Symptom.** `backup verify` and `restore` exited with 0, with 10 and 12 of 40 keys reverted. No transaction was split. That followed 2 of 4 kills with `--concurrency 1`,
  and 0 of 6 with the default. Without a kill, all 40 were reverted.
- **Cause.** `revertShard` stores the unfinished rewind just before that shard's first write, and finishes it without waiting for the other shards.
- **Status.** Open, and no fix was attempted.
- **Test.** `TestKnownIssueVerifyMissesRevertInterruptedBetweenShards`.
