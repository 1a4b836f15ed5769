# An earlier binary continued a backup that a cluster from copied disks never had

- **Found by** a model-run independent test of the backup and recovery fixes.
- **Symptom.** With the command or the nodes of cluster version 3, backup and restore exited 0, and the result had a key that the source lacked.
- **Cause.** The [earlier fix](bug-incremental-backup-of-copied-disks.md) needs a node that sets `base_unknown`, and a command that reads it.
- **Fix.** A node refuses the earlier command if its catalog skips the base. It stays open for earlier nodes, which do not report that (`TestKnownIssueEarlierNodeContinuesSkippedBase`).
- **Elsewhere.** The earlier command still continues a base that precedes the whole catalog. Refusing that would end its weekly incremental backups.
- **Test.** e2e: `TestEarlierCommandCannotContinueSkippedBase`.
- **Cost.** That command then needs a full backup.
