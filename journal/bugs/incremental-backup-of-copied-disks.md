# An incremental backup continued a snapshot that its cluster never had

Found by a model-run independent test of the fixes to recovery and backup.

## Symptom

A cluster started from copies of all its disks, and continued a chain from a backup that was later than the copies. Backup, verify and restore exited 0, and the restore had 20 keys that the source lacked.

## Cause

The base was refused only if the catalog had another snapshot with exactly its epoch. A restart or an async state skips epochs.

## Fix

The command asks for the base before it copies. If the catalog lacks it, every shard is copied whole. A refusal would also have stopped the chains whose base has only left the catalog.

## The same mistake elsewhere

`revert` and `--as-of` take their snapshot from the catalog. A read with a token of the lost cluster was not tested.

## Test

`TestIncrementalBackupOfClusterFromCopiedDisks` in test/e2e/snapshots.

## Cost

An incremental backup whose base was older than the catalog had the size of a full one, until [nodes registered backups](weekly-incremental-backup-is-full.md).
