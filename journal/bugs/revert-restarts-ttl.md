# A revert restarted a ttl

Found by a model-run independent test of backups.

## Symptom

A key with a `ttl` of 30 s was deleted, and reverted 35 s later. It then lasted 30 s more.

## Cause

The rest of a `ttl` was computed from the shard's last stamped entry. A shard without a deadline appends none, and any other only every 5 s to 5 minutes.

## Fix

Each difference carries the reading that its `ttl` counts from, and the leader returns its current reading. The revert subtracts the time between them. No wall clock is involved.

## The same mistake elsewhere

`restore` and `import` promise at least the rest of the `ttl`, which an old reading only extends.

## Test

`TestRevertCountsTimeAfterDeleteOfExpiringKey` in test/e2e/snapshots.

## Cost

Two new fields, which earlier binaries ignore.
