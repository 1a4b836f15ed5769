# Reads see the first parts of a reapplied transaction

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** `dr reconcile apply` is interrupted within a large transaction, and `export` runs while writes are held.
- **Symptom.** It exited with 0, with 1,001 credits and no debit, in 3 of 3 runs. A complete `apply` repairs that.
- **Cause.** From reading: the hold stops only writes, and only a backup and a revert call `FindPartialEpochs`.
- **Status.** Open, and no fix was attempted.
- **Test.** sim: `TestKnownIssueReadsSeePartsOfReappliedTransaction`.
