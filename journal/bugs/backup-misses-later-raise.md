# A backup misses a later raise of its cluster's versions

Found by a model-run independent test of the fixes to restore and revert.

## Symptom

A cluster was backed up, and then received a prefix from another cluster's backup. A restore of the first backup elsewhere had lower versions than that cluster.

## Cause

The second backup raised all versions of the cluster, and the first cannot record that.

## Fix

None. The raise has no bound but 2^53, and the last restore sees the same files and the same target with or without it. Omitting the raise would lower the versions of the
restored prefix instead. `--known-version`, or a backup after the raise, supplies the missing fact.

A larger skip or a clock cannot replace that fact. Each raise adds at least 2^46, and needs only seconds, so over 100 of them can follow one backup at any time. A restore that passed them all
would start just below 2^53, and leave no versions for a promotion or a second restore. Any smaller skip fails for a longer chain of raises.

## The same mistake elsewhere

A raise from the same directory is in its record, and is passed.

A restore into a cluster from copied disks raised nothing once that cluster's versions had passed the backup's. It now also raises them if the nodes' catalogs skip the backup's snapshot:
`TestRestoreRaisesVersionsOfCopiedDisksThatHavePassedBackup`. That evidence lasts for 131,072 snapshots. A backup from before the copies is a true past state of the target, so nothing shows that another cluster has continued it.

## Test

`TestLimitBackupMissesLaterRaiseOfVersions` in test/e2e/snapshots is expected to fail.

## Cost

None.
