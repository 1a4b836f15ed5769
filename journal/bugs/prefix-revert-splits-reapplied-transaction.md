# A prefix revert split a reapplied transaction

Found by a model-run independent test of the fixes to recovery and backup.

## Symptom

`dr reconcile apply` restored a merged transaction in parts. A revert of one prefix to a time before that exited 0, and left 20 debits without their credits.

## Cause

The check assumed that the keys of a transaction share an epoch, except in restores and reverts. The parts of an `apply` span many.

## Fix

The changes of reapplications count as one, together with those of restores and reverts. The history shows them, because their versions are below those of their entries.

## The same mistake elsewhere

`restore --prefix` compares tags regardless of epochs.

## Test

`TestSplitKeyAcrossPartsOfReapplication` in internal/storage/kv.

## Cost

Separate reapplied transactions with one tag can cause a needless refusal. No format changes.
