# An incremental backup missed its base after a coordinator's crash

Found by seed 700552 of `TestRandomRecoveries`, in a model-run sweep.

## Symptom

The leader of shard 0 was killed 13 ms after it had taken a backup's snapshot, and restarted. The next incremental backup, within `history_retention`, copied every shard whole and said so. Its data was right, but the times between the two backups could not be restored.

## Cause

The coordinator publishes a snapshot before another node has its record, and a node fetches only records after its newest one. So the other nodes' catalogs skipped that snapshot for good. The command took the first answer that the base is unknown as final; see bug-incremental-backup-of-copied-disks.md for that check.

## Fix

After such an answer, the command asks all replicas of shard 0 for 2 s. One that has exactly the base verifies it, as it would have if it had answered first.

The gap in the catalogs is still open: if the former coordinator is down, has lost the record or no longer has shard 0, every shard is copied whole. Closing it needs a further phase of the snapshot round, which stores the record on a majority before it is published. That was not attempted.

## The same mistake elsewhere

`--as-of`, and a backup's list of earlier snapshots, also read one node's catalog. From the code, they select the preceding snapshot at such a gap. That was not tested.

## Test

`TestIncrementalBackupFindsBaseOnFormerCoordinator` and, for the open part, `TestKnownIssueIncrementalBackupLosesBaseWithCoordinator`, in test/sim/recovery.

## Cost

A backup whose base is really unknown starts 2 s later, plus 15 s for each hung replica of shard 0. No format or protocol changes.
