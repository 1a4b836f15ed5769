# An interrupted import let superseded stores count again

Found by a model-run independent test of the fixes to recovery and backup.

## Symptom

The second import of a shard was killed. An import of the stores from before the first then exited 0 without a confirmation, and dropped a write that required both sites.

## Cause

The controllers kept one recovery number for each shard. A pending import replaced it, so they reported zero.

## Fix

They keep the previous number while an import is pending.

## The same mistake elsewhere

A promotion copies the numbers through the same function.

## Test

`TestInterruptedImportKeepsEarlierStoresSuperseded` in test/sim.

## Cost

One more number for each shard in the control state, once a cluster has imported shards. A controller leader of cluster version 3 does not record it.
