# An import of long keys exceeded the request limit

Found by a model-run independent test of backups.

## Symptom

`import` refused an export with over 2 MiB of keys of 600 bytes and empty values.

## Cause

A batch ended at 2 MiB of keys and values, but its request has each key twice: in the write and in the condition.

## Fix

A batch ends at 1 MiB. Doubled keys, one largest value and 4,096 request IDs then stay below 4 MiB.

## The same mistake elsewhere

`restore` and `revert` also double each key, and end their batches at 256 KiB.

## Test

`TestImportAcceptsManyLongKeys` in test/e2e/snapshots.

## Cost

Large values take twice as many batches. The effect on throughput is not measured.
