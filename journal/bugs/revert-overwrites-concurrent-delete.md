# A revert overwrote a concurrent delete

Found by a model-run independent test of backups.

## Symptom

A client put a key and deleted it during a revert. The revert then recreated the old value, and exited 0 without a conflict.

## Cause

The write required only that the key was absent, as at the comparison. An absent key has no version.

## Fix

The leader checks its history since the comparison, and every entry that it appends meanwhile, before it appends the write. A condition in the command cannot do that, because the history differs
between replicas. A revert now writes through the same call and batch as a restore.

## The same mistake elsewhere

A restore had the same gap, and has the same check.

## Test

`TestRevertAndRestoreKeepConcurrentDelete` in test/e2e/snapshots.

## Cost

Once a shard has deleted a key, each batch that creates one reads the names of all keys that its shard has changed since the start, which is quadratic in the size of a shard. That case is not measured. The command fails if the
leader has lost that history.

With all of a restore's new checks, 200,000 keys of 500 bytes in 8 shards took 1.9 and 2.2 s instead of 1.8 and 1.9 s. With `--overwrite` they took 5.1 and 5.2 s instead of 4.0 and 4.4 s.
The machine was shared.
