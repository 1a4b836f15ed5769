# A revert stopped at a conflict on earlier nodes

Found by a model-run independent test of the fixes to restore and revert.

## Symptom

With nodes of cluster version 3, one concurrent put ended a revert. A third of the keys stayed, and nothing named the time by which to undo the rest.

## Cause

A revert writes through `ImportKeys`, which those nodes abort instead of listing the conflicts.

## Fix

Below cluster version 4, the command reads the keys of an aborted batch to find its conflicts. The error of any incomplete revert says so, and names the time for its undo.

## The same mistake elsewhere

A restore stops at its first conflict by design. The manual said that exit code 1 means no write, which now applies only to single writes.

## Test

`TestRevertListsConflictOnOldNodes` in test/e2e/upgrade. `TestInterruptedRevertNamesItsUndo` in test/e2e/snapshots.

## Cost

One read for each key of such a batch.
