# An import kept an earlier expiry

Found by a model-run independent test of backups and of the clients.

## Symptom

`import` counted a key with an equal value as unchanged and exited 0, although the key had a shorter `ttl` than its line. Imported permanent keys disappeared.

## Cause

The comparison with an existing key read only the value.

## Fix

A different expiry is a conflict, like a different value: the key stays, and the exit code is 5. Extending the key instead would undo a `ttl` that a client had set since.
A line with a `ttl` but no `expires_at` has no fixed end, and its import must be safe to repeat. It renews an expiring key of equal value, with a condition on the version.

## The same mistake elsewhere

`revert` already compares `expires_at`. `restore` and `dr reconcile apply` write every key, and an incremental backup selects values by epoch.

## Test

`TestImportComparesExpiryOfEqualValues` in test/e2e/snapshots.

## Cost

Repeating an import writes the lines with only a `ttl` again.
