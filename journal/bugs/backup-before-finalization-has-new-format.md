# A backup without a controller leader had format 8 before the finalization

- **Found by** a model-run independent test of [an earlier fix](restore-ends-revocations.md).
- **How it showed.** At cluster version 5, with a revoked name and no controller, `backup --snapshot` wrote a manifest that the earlier program refuses. With a leader it silently omitted the names.
- **Cause.** A stale status had no cluster version, and the backup took that for version 6.
- **Fix.** A stale status has the node's stored version, which is a lower bound. The backup has the names only from version 6 on, and otherwise warns.
- **Test.** `TestBackupHasRevokedNamesOnlyAfterFinalization`.
- **Cost.** A node that has missed the finalization yields a backup without the names, and the warning.
