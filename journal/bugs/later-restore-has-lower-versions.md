# A later restore had lower versions

Found by a model-run independent test of the fixes to restore and revert.

## Symptom

Of two restores with `--no-record`, 105 s apart, the later one had lower versions. Cluster version 3 ordered them.

## Cause

The offset by the target's ID outweighed up to an hour of the offset by time. The test of disjoint versions had been narrowed to intervals of two hours.

## Fix

The ID now adds less than 100 s, and the test starts at one hour again. An application carries versions from a cluster to its successor, which takes longer than that.

## The same mistake elsewhere

Restores that share a record are separated by it.

## Test

`TestLaterRestoreOfOneBackupHasHigherVersions` and `TestRestoresOfOneBackupWithinTwelveDaysShareNoVersion` in internal/ops/backup.

## Cost

Two unrecorded restores in the same second start at the same term once in 100 instead of once in 3,600.
