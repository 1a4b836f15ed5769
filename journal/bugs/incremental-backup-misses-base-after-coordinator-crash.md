# An incremental backup missed its base after a coordinator's crash

Found by seed 700552 of `TestRandomRecoveries`, in a model-run sweep.

## Symptom

The leader of shard 0 was killed 13 ms after it had taken a backup's snapshot, and restarted. The next incremental backup, within `history_retention`, copied every shard whole and said so. Its data was right, but the times between the two backups could not be restored.

## Cause

The coordinator publishes a snapshot before another node has its record, and a node fetches only records after its newest one. So the other nodes' catalogs skipped that snapshot for good. The command took the first answer that the base is unknown as final; see bug-incremental-backup-of-copied-disks.md for that check.

## Fix

A majority of each shard now [stores the snapshot during its round](later-token-on-copied-disks.md), and those nodes [register the backup](weekly-incremental-backup-is-full.md). The next backup asks all nodes. A first fix, which asked the replicas of shard 0 for their catalogs, failed while the former coordinator was down.

## The same mistake elsewhere

`--as-of`, and a backup's list of earlier snapshots, also read one node's catalog. They [selected the preceding snapshot](as-of-skips-published-snapshot.md) at such a gap.

## Test

`TestIncrementalBackupFindsBaseOnFormerCoordinator` and `TestIncrementalBackupFindsBaseWithoutFormerCoordinator` in test/sim/recovery.

## Cost

Two more calls to each node for an incremental backup.
