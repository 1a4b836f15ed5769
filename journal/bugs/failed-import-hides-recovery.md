# A failed import hides a recovery

- **Found by** an independent model-run test of the [repeated reads of the audit log](failed-history-read-hides-recovery.md), on real processes.
- **Symptom.** A `dr recover` dropped 4,096 keys of an import from a pipe, whose last line was invalid. It exited 2 with "the first 10000 lines were processed", and named no recovery.
  Without that line, it exited 1 and said to import all lines again.
- **Cause.** Since that fix, `watchRecoveries` returns an error of `write` before its second read of the audit log. `restore`, `revert` and `apply` use the same function.
- **Fix.** The check also runs once after a failure, and the command reports both errors. A canceled command skips it, and must be repeated anyway.
- **Test.** `TestFailedImportReportsRecovery` in test/e2e/snapshots.
- **Cost.** None.
