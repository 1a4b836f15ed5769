# The export of a second promotion hid a partial revert

- **Found by** an independent model-run test of [the fix for a partial revert after a second promotion](second-promotion-hides-partial-revert.md), on real processes.
- **Symptom.** The link failed while `apply` put a revert back, and the site was lost before the revert's end. After the `apply` of the second export, `dr resume-writes` exited with 0,
  with balances of 1000 and 250, of a total of 1000. If the first export was applied before the second, that one recreated 60 deleted keys.
- **Cause.** The second export had the middle of the revert, with the clients' transactions between its commands. Processing it gave the shard a position in the later generation, which hides the earlier
  partial revert. After the first export had completed the revert, it repeated those transactions.
- **Fix.** `apply` lists such an export of a shard as `restore_dropped` and changes nothing. `dr resume-writes` then refuses until the first export has completed the revert.
- **Elsewhere.** The remaining parts of a large transaction are `unproven` without the last. A second export with the revert's end completes the revert. After the first export has been applied, the shard
  [skips the repeated transactions](second-export-repeats-client-transactions.md).
- **Test.** sim: `TestSecondExportWithinRevertChangesNothing`.
- **Cost.** Up to four queries for each shard whose export has only reapplied transactions.
