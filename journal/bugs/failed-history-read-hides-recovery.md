# A failed read of the audit log hid a recovery, or reported an old one (partly open)

- **Found by** an independent model-run test of the [check for recoveries](import-ignores-forced-recovery.md), on real processes.
- **Symptom.** With the controllers down for 12 s at its end, a `revert` exited 0 without 198 of 3,000 keys. One that started while they were down failed for a recovery that had ended before.
- **Cause.** The check read the audit log once at each end, and took an error for a log without a recovery.
- **Fix.** `restore`, `revert` and `apply` take the first read after their start event, and repeat each read until a controller leader answers or their retry timeout ends.
  An `import` needs no controller, and tries once. After a failed first read, the error gives the event's time, and says that it may precede the command.
- **Open.** If no leader answers at the end, the command warns and exits 0. Failing there would report an incomplete restore whenever the controllers are lost during a complete one.
- **Tests.** `TestRestoreRepeatsFailedReadsOfAuditLog` and `TestKnownIssueRestoreMissesRecoveryWithoutController` in test/e2e/snapshots.
- **Cost.** Without a controller leader, those three commands end one retry timeout later.
