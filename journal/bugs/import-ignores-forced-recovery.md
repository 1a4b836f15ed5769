# An import ran through a forced recovery

- **Found by** an independent model-run test of the clients, on real processes.
- **Symptom.** Behind a cut link, both primary replicas of a shard died during an `import`, and `dr recover` continued the shard. The import exited 0 with 10,000 written keys, of which 4,096 were absent.
- **Cause.** The [earlier fix](import-through-promotion.md) compared only generations, and a forced recovery keeps the generation.
- **Fix.** The command reads the last audit event that may drop acknowledged writes, before and after the import, and fails if there is a new one. That covers `dr import` and a salvage too.
- **Elsewhere.** `backup` and `export` write nothing. `revert` first seemed safe, because a forced recovery expires the shard's snapshots. The next test showed that only an unfinished shard notices:
  `revert` and `dr reconcile apply` exited 0 without 198 of 3,000 keys. They and `restore` now have the same check.
- **Test.** `TestImportFailsAfterForcedRecovery` and `TestBulkWritesFailAfterLossEvent` in test/e2e/snapshots.
- **Cost.** Four requests to the controller leader for each command. It also fails after a recovery that dropped none of its keys.
  With all controllers down, an import of one line took 10.6 s instead of 0.16 s, in one run.
