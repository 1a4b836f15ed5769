# Retries after a restore ignored deleted keys

Found by a model-run independent test of backups.

## Symptom

After `restore --overwrite`, the retry of a delete in the backup was acknowledged although the target kept the key. The retry of a put executed again although the restore had left its
deleted key alone.

## Cause

Only the target's existing keys were exempt from the rewind, and the imported IDs knew no exemption.

## Fix

The restore also exempts the tags of deleted keys, which it reads from the history. If the history ends within the retry window, the older epochs get an inexact rewind. Imported IDs refer
to a list of the extra keys, in which their writes count as unknown: the kept value may precede the delete, or follow it.

The inexact rewind refused the retry of a restored key under a `history_retention` of seconds, which `TestRandomRecoveries` found. From cluster version 4 on, a rewind that would be inexact
lists the restored tags instead, if they are at most 10,000.

## The same mistake elsewhere

With `--delete-extra-keys` or without `--overwrite`, and after a revert, the prefix equals the snapshot, so nothing is exempt.

## Test

`TestRetriesFollowDeletedKeysThatRestoreLeavesAlone` in test/e2e/snapshots. `TestListOfRestoredTagsNeedsNoHistory` in internal/ops/backup.

## Cost

One more read of each shard's request IDs and recent changes. A new flag in a rewind. More retries end with `partly_reverted`.
