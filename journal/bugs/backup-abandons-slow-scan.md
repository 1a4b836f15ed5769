# A backup abandoned every slow scan

Found by a model-run independent test of the code, in a review.

## Symptom

Suspected from reading, and reproduced with a simulated node: a revert or an incremental backup failed if a shard's list of changes took over 15 s to read.

## Cause

A node sends nothing before it has sorted that list, and each replica got the same 15 s.

## Fix

Each read of a shard that times out doubles the timeout of the next, up to 4 minutes. Heartbeats in the stream would have hidden a hung disk.

## The same mistake elsewhere

`restore` lists keys through the same function.

## Test

`TestSlowReadGetsLongerTimeout` in internal/ops/backup.

## Cost

With all replicas of a shard hung, a command fails after about 20 minutes instead of 2.
