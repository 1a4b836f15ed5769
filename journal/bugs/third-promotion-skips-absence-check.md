# A third promotion skips the check of required absences

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** That of [the renewal of an expired key](later-export-renews-expired-key.md), with a promotion in sync after the first export is applied and before the second.
- **Symptom.** Both runs of `apply` exited with 0, and both transactions were present, in 2 of 2 runs. Without that promotion, the second exited with 5. No acknowledged write is lost.
- **Cause.** `findEarlierAbsence` requires `!mayBeInOtherExport`, which is false for every write once its export is of the promotion before the last. The record is then not read.
- **Fix.** The check depends only on the generation of the write.
- **Elsewhere.** `recordLaterAccess` has the same condition, but the export for which it records is no longer accepted then.
- **Test.** `TestRequiredExpiryOutlastsThirdPromotion`.
- **Cost.** None.
