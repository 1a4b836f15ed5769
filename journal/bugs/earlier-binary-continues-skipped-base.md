# An earlier binary continued a backup that a cluster from copied disks never had

- **Found by** a model-run independent test of the backup and recovery fixes.
- **Symptom.** With the command or the nodes of cluster version 3, backup and restore exited 0, and the result had a key that the source lacked.
- **Cause.** The [earlier fix](incremental-backup-of-copied-disks.md) needed a node that reports an unknown base, and a command that reads the report.
- **Fix.** The command copies every shard whole unless a node has [registered](weekly-incremental-backup-is-full.md) the base, which no earlier node does.
  A node refuses the earlier command if its catalog skips the base.
- **Elsewhere.** The earlier command still continues a base that precedes the whole catalog. Refusing that would end its weekly incremental backups.
- **Test.** e2e: `TestEarlierCommandCannotContinueSkippedBase` and `TestBackupCopiesWholeShardsFromEarlierNodes`.
- **Cost.** An incremental backup whose base was taken before `upgrade finalize` has the size of a full one, and cannot restore the times between the two.
