# A transaction that the later export completes still counts as partial (open)

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** A second promotion drops the last parts of a large transaction, `dr reconcile apply` of the earlier export is interrupted within them, and the later export completes the transaction.
- **Symptom.** `dr resume-writes` is refused although the transaction is whole, also after a rerun of both exports. That happened in 2 of 2 runs. It succeeded without the interrupted run, and before [the fix for the hidden transaction](bug-later-export-hides-partial-transaction.md).
- **Cause.** From reading: `hasPartOfEarlierExport` reads only the earlier position, which stays within the transaction because the rerun lists it as `later_promotion`.
- **Status.** Open, and no fix was attempted.
- **Test.** `TestKnownIssueCompletedTransactionCountsAsPartial`.
