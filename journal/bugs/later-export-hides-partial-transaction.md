# The later export hides a partial transaction of the earlier one (open)

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** After two promotions, the later export is applied, and `dr reconcile apply` of the earlier one is then interrupted within a large transaction.
- **Symptom.** `dr resume-writes` exits with 0, and the shard accepts writes 30 s after the latest part, although it has only the first parts. A credit existed without its debit in 2 of 2 runs. Without the `apply` of the later export, `dr resume-writes` was refused.
- **Cause.** From reading: `ListPartlyAppliedShards` and `checkPartialTransaction` stop at the latest generation with a position, but the export of the one before can start afterwards.
- **Status.** Open. An attempt also queried the earlier export if it had stopped since the last promotion. `dr resume-writes` then refused a transaction or a revert that the later export had completed, so it is undone.
- **Test.** `TestKnownIssueLaterExportHidesPartialTransaction`.
