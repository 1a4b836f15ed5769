# A weekly incremental backup was as large as a full one

- **Found by** a model-run review of the fixes to backup.
- **Symptom.** From the code: every shard was copied whole once the base was older than about 36 hours.
- **Cause.** The [check of the base](incremental-backup-of-copied-disks.md) used the catalog, which keeps 131,072 snapshots.
- **Fix.** At its start, a backup has every storage node record its snapshot durably (`RegisterBackup`). The record of any one node proves the base, and disks that were copied earlier lack it.
  Nodes register nothing below cluster version 4, where an [earlier binary](earlier-binary-forces-without-epoch.md) may change a snapshot.
- **Elsewhere.** Reads need only the snapshots whose history is retained, and the catalog keeps those.
- **Test.** epoch: `TestBackupSnapshotOutlastsCatalog`. No real cluster was run for 131,072 rounds.
- **Cost.** A node keeps the last 4,096 backups, in about 90 KB. A base is unknown once every node that was up at its start has been replaced or is down.
