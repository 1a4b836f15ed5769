# A salvage of unrelated records leaves a large transaction in part

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** After two promotions, `dr reconcile apply` is interrupted within a large transaction, and a salvage then drops its records of other keys.
- **Symptom.** The rerun lists the transaction as `partly_applied` instead of completing it, and `dr resume-writes` exits with 0. `export` had 1,001 credits and no debit in 2 of 2 runs. The rerun completed the transaction without the damage, and in 2 of 2 runs before [the fix for overlap records](salvage-drops-overlap-of-exports.md).
- **Cause.** From reading: after a second promotion, `isProgressLost` also refuses the remaining parts of a started transaction. They advance the position, which ends the hold.
- **Fix.** That rule exempts the remaining parts of a started transaction.
- **Elsewhere.** The remaining commands of an interrupted revert are not exempt, which was not tested.
- **Test.** `TestSalvageOfOtherKeysSplitsNoTransaction`.
- **Cost.** None.
