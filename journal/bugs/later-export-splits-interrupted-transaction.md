# The later export splits an interrupted transaction of the earlier one (open)

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** After two promotions, `dr reconcile apply` of the earlier export is interrupted within a large transaction, and the later export then puts back a write or a condition of one of its remaining keys.
- **Symptom.** The rerun lists the transaction as `partly_applied`, and `dr resume-writes` exits with 0. `export` had 1,001 of 25,000 credits and no debit in 2 of 2 runs. With a later export of other keys, the rerun completed the transaction.
- **Cause.** From reading: the hold within a transaction stops only clients, and not the export of another promotion. The conflicting parts advance the position, which ends the hold.
- **Status.** Open, and no fix was attempted.
- **Test.** `TestKnownIssueLaterExportSplitsInterruptedTransaction`.
