# Before `upgrade finalize`, the exports of two promotions recreated deleted keys

- **Found by** an independent model-run test of [the fix for cluster version 4](second-export-repeats-client-transactions.md), on real processes.
- **Symptom.** The primary site was lost in sync during `apply`. After the first export and then the second, 1,000 deleted keys existed, and both runs exited with 0, also with `upgrade finalize` between them.
- **Cause.** A shard of cluster version 3 must behave as that release does, so it does not record the keys that the other export has written.
- **Fix.** After a promotion under version 3, `apply` asks each shard that the report does not list which transactions the earlier export has put back. It skips those, and lists the others as `earlier_export`
  without a change. The earlier export then returns them. Without that file, the later export applies after `upgrade finalize`.
- **Elsewhere.** A client's uncommitted sum replaced the additions of the earlier export. It is `earlier_export` too, also after `upgrade finalize`.
  Not covered: with `upgrade finalize` between the runs, a write that three promotions dropped, or whose successors a restore has raised by a generation.
- **Test.** sim: `TestVersion3UncommittedReapplicationsReturnOnce`, `TestVersion3UncommittedSumDoesNotReplaceEarlierExport`, `TestUncommittedReapplicationsReturnAfterFinalize`.
- **Cost.** Up to two dry runs for each uncommitted command. The plan of such a promotion lacks the earlier position, so an unacknowledged conditional transaction is listed even if the earlier export preceded it.
