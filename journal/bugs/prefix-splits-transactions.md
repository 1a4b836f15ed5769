# A restore or a revert of a prefix split transactions

Found by a model-run independent test of backups.

## Symptom

`restore --prefix` without `--overwrite` removed every debit and kept its outbox entry. `revert --prefix` to a time before a slow restore or revert brought back half of each transaction.
Both exited 0.

## Cause

The restore compared tags with the target only under `--overwrite`, although an empty prefix says nothing about the other keys. The revert assumed that the keys of a transaction change
in one epoch, but a restore or a revert writes them in key order, over many epochs.

## Fix

A restore with a prefix always lists the target's keys. A revert treats all changes that a restore or a revert may have made as one epoch. It knows them from the shard's rewinds, which expire
with the request IDs, so it counts every older change too.

Writing each tag in one command would avoid the second case, but a tag can exceed a command, and its keys are spread over the shard's file.

## The same mistake elsewhere

`backup verify` has no prefix. `import` promises no atomicity.

## Test

`TestPrefixRestoreWithoutOverwriteSplitsNoTransaction` and `TestPrefixRevertAcrossRestoreSplitsNoTransaction` in test/e2e/snapshots.

## Cost

A restore of a prefix reads all key names of the target. A revert of a prefix by more than 10 minutes can refuse independent changes of one tag; `--allow-partial-transactions` overrides that.
