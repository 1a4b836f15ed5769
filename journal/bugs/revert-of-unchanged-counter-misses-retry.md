# A dropped revert that left a counter unchanged booked a payment twice

- **Found by** a model-run independent test on real processes, in 55 of 700 counters. Version 5 has it too.
- **How it showed.** A revert in async removed a credit and a debit that cancel, and a promotion dropped all three. A client retried the credit in the promoted site. After `apply` or a resolution, the credit replayed and the debit executed again.
- **Cause.** The revert wrote only the keys that differed from its target. That holds only for the executions of the old site. Once a retry or a conflict had replaced one of them, the revert marked the others as removed, although the key still had them.
- **Fix.** A revert also writes the keys whose writes cancel, including absent ones, unless their shard answers in sync after the compared snapshot. No promotion can then drop a reverted write. Such a key has the rules of any other: a retry makes the revert a conflict, and fails with `partly_reverted` after its resolution.
- **Cost.** Outside sync, a revert writes every key that was written since its target, also when it is repeated. Those keys get new versions, and a client's write of one fails the revert. Its report counts only the keys that differ. In every mode, the nodes send those keys to the command.
- **Rejected.** The promoted shard could record the keys of each skipped, open or discarded transaction, and exempt them when the revert returns. That list has no bound, and no export would carry it through a second promotion.
- **Left.** The export of a revert that version 5 has executed lacks those keys (`TestKnownIssueEarlierRevertOmitsUnchangedCounter`). The `revert --dry-run` of version 5 counts those keys as changed at cluster version 6, where the nodes refuse its real revert.
- **Tests.** `TestRetryBeforeReturnOfRevertOfUnchangedKeyCountsOnce`, `TestRevertInSyncKeepsVersionOfUnchangedKey`.
