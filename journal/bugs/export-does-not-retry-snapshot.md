# An export did not retry its snapshot

Found by a model-run independent test of the clients.

## Symptom

`export` failed after one request timeout while a shard had no leader, although it promises to retry for a minute.

## Cause

Only the scan was retried.

## Fix

`export` takes its snapshot through the retry loop of `backup`, `restore` and `revert`.

## The same mistake elsewhere

Those three commands already retried the creation of their snapshots.

## Test

`TestExportRetriesSnapshotWithoutLeaders` in test/e2e/snapshots.

## Cost

Without the primary site, the advice to pass `--snapshot` comes after a minute.
