# `dr reconcile apply` ignored conditions after a promotion under cluster version 3

**Found by** a model-run independent test of the fixes to reconcile.

**How it showed.** After a promotion without held writes, a rejoin and an upgrade, `apply` exited with 0, and an order was both paid and canceled.

**Cause.** There were two. An export of the earlier release has no conditions, and looked like one whose transactions had none.
And such a promotion starts no condition tombstones, so nothing showed that a client had relied on the expiry of a hold which the payment required.

**Fix.** Each line says whether the conditions are listed. Otherwise `apply` refuses before any change, unless writes have been held throughout, or the operator passes `--ignore-missing-conditions`.
A shard without those tombstones treats the expiry of a required value as `possibly_deleted`.

**Elsewhere.** Merged and removed transactions of version 3, and a dropped `apply` of that version, lack the mark too.

**Before `upgrade finalize`.** The second rule changes a replicated command. Under version 3, `apply` instead sends an empty range of diverged versions, with which a shard refuses the update of an absent key.
That would also refuse the delete of an absent key, so a transaction that requires one value and deletes another key needs held writes, or the finalized upgrade.

**Test.** `TestExportOfEarlierReleaseNeedsHeldWrites`, `TestMergedTransactionOfVersion3NeedsConfirmation`, `TestExpiredValueIsUnknownAfterVersion3Promotion`, `TestVersion3ApplyListsExpiredHold` and `TestVersion3UpdateWithUnconditionalDeleteNeedsHeldWrites`.

**Cost.** `apply` reads each file once more. Earlier releases cannot read an export with a conditional transaction.
