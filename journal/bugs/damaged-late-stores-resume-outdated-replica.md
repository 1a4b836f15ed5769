# Damaged late stores let an outdated replica resume a shard

Found by a model-run independent test of the fixes to recovery and backup.

## Symptom

Both nodes of an unavailable shard returned with a damaged log, or on volume snapshots. Without any command, the shard continued from an outdated replica and lacked 5 of 5 sync writes.

## Cause

A damaged store made an empty offer, which the controller took as proof that the node had no replica. A store that was marked as rolled back was offered like any other.

## Fix

An offer says whether it is incomplete. The controller counts such a node like one with an empty disk. `dr readmit` and `dr import` still continue the shard.

## The same mistake elsewhere

A latest quarantined store of another generation or cluster is incomplete too. `dr import` already counts none of these.

## Test

`TestRolledBackLateStoresDoNotResumeShard` in test/sim.

## Cost

A shard with one rolled-back and one intact late replica now waits for the operator. Nodes and controllers of cluster version 3 ignore the new field.
