# A repeated `apply` of the first export caused conflicts in the second

- **Found by** an independent model-run test of [the fix for a partial revert after a second promotion](second-promotion-hides-partial-revert.md), on real processes.
- **Symptom.** `apply` finished a revert behind a cut link, and a second promotion retained only its first commands. The first export was applied again, and then the second had 133 conflicts.
  It had none before that fix, and has none if it is applied first. No transaction was split.
- **Cause.** The first export completes the revert, with the clients' transactions between its commands. The second export starts with the same transactions, which find their keys changed, and
  these conflicts stop every later write of those keys.
- **Fix.** The shard [skips what the other export has written](second-export-repeats-client-transactions.md), which also describes the related cases and the cost.
  Skipping the versions that the earlier position has passed was rejected: a write keeps its version through every reapplication, so after a third promotion that rule would skip writes that the shard lacks.
- **Test.** sim: `TestSecondExportContinuesAfterEarlierExport`. On real processes, the second export had 802 conflicts without the fix and none with it, in one run each.
