# A re-exported transaction records no required absence

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** That of [the renewal of an expired key](later-export-renews-expired-key.md). A third promotion, in sync, drops the uncommitted `apply` of the first export. The third export is applied, and then the second.
- **Symptom.** Both runs exited with 0, and both transactions were present, in 3 of 3 runs. In the other order, or if the first `apply` commits, the later run exits with 5. No acknowledged write is lost.
- **Cause.** For the re-exported condition, `recordLaterAccess` returns because of `mayBeInOtherExport`, and `recordEarlierAbsence` because the export is of the last promotion. `recordOverlap` skips conditions.
- **Fix.** `recordEarlierAbsence` also stores the record for the export that follows the condition's original one, as the dropped `apply` had.
- **Elsewhere.** `recordLaterAccess` still skips re-exported writes. Only the first export would read those records, and `apply` refuses it after a third promotion: `TestFirstExportIsRefusedAfterThirdPromotion`, and 2 of 2 runs on real processes.
- **Test.** sim: `TestReexportedAbsenceIsRecorded`.
- **Cost.** One record for each such condition.
