# A backup into a parent directory hid other backups

Found by a model-run independent test of backups.

## Symptom

`backup` accepted a directory that held only other backups. `backup list` then omitted those, and `backup verify` found no base for an incremental one.

## Cause

The test for an empty directory listed only files.

## Fix

Any subdirectory but `lost+found` makes the directory not empty.

## The same mistake elsewhere

`backup verify` also overlooked something that a restore reads: the file `restores`. It now parses it.

## Test

`TestBackupRefusesParentOfOtherBackups` and `TestVerifyDetectsDamagedRestoreRecord` in test/e2e/snapshots.

## Cost

None.
