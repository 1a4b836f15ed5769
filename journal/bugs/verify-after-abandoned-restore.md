# After an abandoned restore, `backup verify` checked no files and named no remedy

- **Found by** a model-run independent test of the operator's tools, from the code. Confirmed on real processes.
- **Symptom.** A restore was killed in an idle cluster. Later backups failed `backup verify`, whose advice applied only to the one backup. Damage to their files gave the same error.
- **Cause.** Only commands advance the clock of a shard's request IDs, so an idle shard keeps the record of the unfinished restore. That record is true: the shard still has what the restore left. But `verify` stopped at it.
- **Fix.** `verify` checks all files first, and then says that they are intact, and how to end the condition: finish the command, or revert to a time before it. The record was not given a timeout, which would let a half-restored state verify.
- **Elsewhere.** An unfinished `revert` or `dr reconcile apply` passes the same check. `restore --allow-partial-transactions` restores such a backup.
- **Tests.** `TestPartialSnapshotDoesNotHideDamage`. e2e: `TestInterruptedRevertAndRestoreFinishWhenRepeated`.
- **Cost.** `verify` reads the whole backup before this refusal.
