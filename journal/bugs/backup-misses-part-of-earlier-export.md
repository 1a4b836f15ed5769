# A backup hides a partial transaction of the earlier export (open)

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** After two promotions, the later export is applied, and `dr reconcile apply` of the earlier one is then interrupted within a large transaction.
- **Symptom.** A backup has only the first parts, and `restore` accepts it without `--allow-partial-transactions`. The restored cluster had 1,001 of 25,000 credits and none of their debits in 2 of 2 runs. Without the `apply` of the later export, `restore` was refused.
- **Cause.** From reading: `IsWithinReapplication` stops at the latest generation with a position.
- **Status.** Open, and no fix was attempted.
- **Test.** `TestKnownIssueLaterExportHidesPartialEpochs`.
