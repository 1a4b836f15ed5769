# A revert could not be repeated after a promotion

Found by a model-run independent test of backups.

## Symptom

The primary site was lost during a revert, or after one in async mode. Half of each transaction stayed reverted, and a second revert failed with `snapshot_expired`.

## Cause

A promotion ended all earlier snapshots, because it may have dropped their writes. Their history was still on disk.

## Fix

The plan of a promotion records the range of snapshots that every chosen log holds completely, and each node keeps the previous generation's catalog. A revert accepts those snapshots in
every shard that has had no further recovery. Putting the dropped writes back with `dr reconcile apply` would not finish a revert that was interrupted.

## The same mistake elsewhere

A restore reads its files, so it can always be repeated.

## Test

`TestRevertFinishesWhenRepeatedAfterPromotion` in test/e2e/snapshots.

## Cost

Up to 3 MB of memory on each node for the earlier catalog. A new call and a new field, which earlier binaries lack.
