# After a salvage, the remaining parts of a transaction recreate a deleted key (open)

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** After two promotions, `dr reconcile apply` of the earlier export is interrupted within a large transaction, the later export deletes one of its remaining keys, and a salvage drops the record of that.
- **Symptom.** The rerun recreates the key, and lists no conflict. That happened in 2 of 2 runs. Without the damage, and before [the exemption of a started transaction](salvage-of-other-keys-splits-transaction.md), the rerun listed `partly_applied`.
- **Cause.** From reading: `isProgressLost` exempts a started transaction, although the other export can write its keys after the dry run.
- **Status.** Open, and no fix was attempted.
- **Test.** `TestKnownIssueSalvageDropsLaterDeleteWithinTransaction`.
