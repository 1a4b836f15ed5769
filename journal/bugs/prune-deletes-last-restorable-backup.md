# `prune` deleted the last restorable backup

**Found by** two model-run independent tests.

**How it showed.** After one file of a full backup had disappeared, or with a partial revert in each later snapshot, the schedule went on as `complete`, and `prune` deleted the only chain that restored.

**Cause.** `list`, `run` and `prune` took a valid manifest for a restorable backup.

**Fix.** `restorable.go` has the checks that need no identity, and all five commands use them. `list` shows `damaged` and `partial`, and `run` starts a new chain after a lost file.
A deletion cannot be undone, so `prune` also reads the chain that it relies on, and falls back to an earlier one.

**Test.** `TestPruneKeepsLastRestorableChain`, `TestPartialSnapshotIsNotRestorableButMayBeContinued`, and damaged backups in `TestPruningBreaksNoChainAtAnyStep`.

**Cost.** A prune reads one chain. A list reads each backup's file names, which is 20 requests to object storage for 20,000 shards. Neither was timed.
`run` reads no shard file, so it continues a chain with a changed file.
