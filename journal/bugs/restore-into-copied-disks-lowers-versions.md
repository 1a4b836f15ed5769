# A restore into copied disks lowered versions

Found by a model-run independent test of the fixes to restore and revert.

## Symptom

A cluster started from old copies of all its disks, and its latest backup was restored into it. The keys got versions below those in the backup.

## Cause

An equal cluster ID counted as proof that the target had continued the versions of the backup.

## Fix

Each shard commits an empty entry. Unless all those versions exceed the backup's, the restore raises them as in another cluster.
A copy that has already passed the backup's versions looks like its source. It reuses versions with or without a restore, and needs `--known-version`.

## The same mistake elsewhere

A revert reads only the history of its own target. An incremental backup of such a copy, on a base from its source, was not examined.

## Test

`TestRestoreRaisesVersionsOfClusterFromCopiedDisks` in test/e2e/snapshots.

## Cost

One more entry in each shard for a restore in place. A new field, without which a node of cluster version 3 is trusted as before.
