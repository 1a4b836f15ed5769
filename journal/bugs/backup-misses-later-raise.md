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

## Why no earlier decision avoids it

This covers [simultaneous restores](simultaneous-restores-repeat-versions.md) too. It is model-labelled, and nothing was built.

A restore must work from the backup and an empty cluster alone, because all else may be destroyed. Suppose that two clusters continue one backup without knowing of each other. Each chooses its versions from the same
files, its clock and its random cluster ID. To share no version in every case, each of the 2^63 IDs needs its own range, and there are 2^53 versions. To be higher, the later one needs a fact that reached neither its files nor its machines.

| Earlier decision | Why it does not help |
|---|---|
| Refuse a restore without `--known-version` | An operator who has no version needs a waiver, and then has the same result. Two simultaneous restores would pass the same true version, and still collide |
| Refuse to restore a backup into a cluster with backups of its own | That removes one of the events. Promotions, copied disks and a second restore remain |
| Put the cluster's identity into the recovery token, and send that with each condition | The token has about 11 unused bits, so it has the same collisions at a lower rate |
| Record each restore with a third party | That is the file `restores`. A copy of the backup has a copy of it, and a restore that needs one particular service fails in the disaster that it is for |
| Make a version an opaque value with the whole cluster ID | That ends false matches, though not the lack of order. But it replaces the integer in every API, client and application, and the versions that applications have stored would still have no identity |

So it holds for versions that are integers below 2^53. Within one cluster, no version is reused.
