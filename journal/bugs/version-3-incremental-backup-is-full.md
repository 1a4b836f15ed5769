# Before `upgrade finalize`, an incremental backup is a full one

- **Found by** a model-run independent test of the backup fixes.
- **Symptom.** In cluster version 3, each incremental backup copies every shard, and `restore --as-of` refuses the times between two backups. The backup says so on stderr.
- **Cause.** Only a [registered base](weekly-incremental-backup-is-full.md) is continued, and no node registers one below version 4.
- **Fix.** Open, and not attempted. Undoing the rule would bring back [backups that verify but are wrong](earlier-binary-continues-skipped-base.md). Until the upgrade is finalized, an earlier
  binary can run on any node and force a shard below the base, so a registration by upgraded nodes would not prove it either.
- **Test.** e2e: `TestKnownIssueVersion3IncrementalBackupIsFull`.
