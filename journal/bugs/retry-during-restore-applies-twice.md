# A retry during a restore applied twice

Found by a model-run independent test of backups.

## Symptom

A restore exited 0 although a client had repeated a request of the backup: while the files were checked, or late in a restore of 18 minutes. A retry that was rejected because its own
key had been restored went unnoticed too.

## Cause

The import of a request ID inferred a retry from an applied result with a version above that of the restore's first rewind. That misses a retry before the rewind and a rejection. The rewind
and the retry also expire, because the restore's own writes advance the shard's clock.

## Fix

From cluster version 4 on, each imported ID is marked as such, and each import names the epoch of the replaced snapshot. Any unmarked record from that epoch on is a retry. Each such command
also restarts the current period of request IDs, and the restore sends one to every shard every 2 minutes. A shard that has forgotten the start anyway refuses the import.

Importing provisional IDs before the keys needs no format, but would repeat all IDs every few minutes, and still miss a retry during the check.

## The same mistake elsewhere

A revert imports no IDs. Its rewind outlasts the IDs that it covers.

## Test

`TestRestoreDetectsRetryInEveryPhase` in test/e2e/snapshots. `TestLongRestoreDetectsEarlyRetry` in internal/storage/kv.

## Cost

A new command format, and up to 7 bytes for each imported ID, which earlier binaries cannot read in a later backup. The target forgets no request ID while a restore runs.
