# `backup` used the shard map of a node behind a cut link

- **Found by** a model-run independent test of the operator's tools.
- **Symptom.** After two drains behind a cut link, 8 of 8 backups failed although every shard served.
- **Cause.** The command took the first answer, also at each refresh.
- **Fix.** It asks all endpoints, takes the newest map, and never returns to an older one.
- **Elsewhere.** `restore`, `revert` and the history hold of `export` share the function. That hold failed if only unadmitted nodes answered, so the newest of their maps is now the last choice.
- **Test.** internal/cli: `TestBackupUsesNewestShardMap`, `TestBackupUsesNewestUnconfirmedShardMap`. e2e: `TestSecondarySnapshotIsReadableWithoutPrimarySite`.
- **Cost.** A silent endpoint delays each fetch by 500 ms.
