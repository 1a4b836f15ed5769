# A backup kept the old addresses of nodes

Found by a model-run independent test of backups.

## Symptom

A backup failed when the nodes restarted in turn at new addresses, although it had the current shard map.

## Cause

Its connections were indexed by node ID.

## Fix

They are indexed by address.

## The same mistake elsewhere

`restore`, `revert` and the hold of `export` share those connections.

## Test

`TestCallerFollowsNewAddressOfNode` in internal/ops/backup.

## Cost

None.
