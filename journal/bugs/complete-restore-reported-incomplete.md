# A complete restore was reported as incomplete

Found by a model-run independent test of the code, in a review.

## Symptom

The controllers lost their quorum during a restore. It wrote every key, and then exited 1 with the advice to run it again.

## Cause

The failure to record the last audit event was returned as the result of the operation.

## Fix

That failure is a warning on stderr. The first event remains a precondition.

## The same mistake elsewhere

`backup` and `revert` share the function.

## Test

`TestRestoreSucceedsWithoutLastAuditEvent` in test/e2e/snapshots.

## Cost

None.
