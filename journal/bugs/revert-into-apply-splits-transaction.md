# A revert to a time within an apply split a transaction

Found by a model-run independent test of the fixes to recovery and backup.

## Symptom

`revert --all-keys` returned to a snapshot between the parts of a merged transaction. It exited 0, and left 20 credits without their debits.

## Cause

A shard recorded only the latest part, so nothing told which snapshots had half of a transaction.

## Fix

It records the epochs of the first and the latest part of each such transaction. A revert refuses the snapshots between them, unless `--allow-partial-transactions` is given.

## The same mistake elsewhere

A backup of that time had the same state. Its manifest now has those epochs, and `restore` and `backup verify` refuse them.

## Test

`TestPartialEpochsOfReapplication` in internal/storage/kv, and `TestSnapshotWithinReapplicationIsRefused` in internal/ops/backup.

## Cost

One permanent record for each transaction of several parts. It needs cluster version 4, so an `apply` before `upgrade finalize` is not covered.
An earlier release rejects a manifest that has the new fields.
