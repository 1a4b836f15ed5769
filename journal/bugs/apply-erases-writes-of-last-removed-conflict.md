# `apply` erased the writes of a conflict

**Found by** a model-run independent test.

**How it showed.** After a consistent promotion, a conflict had no writes. `resolve --apply` succeeded, and the report counted all writes as back, while up to 8 acknowledged payments were lost.

**Cause.** A removal ends with its undone parts and an empty transaction, all at the shard's last version. If the last entry was a transaction with a conflict, the shard took the empty one for its repetition, and replaced the item.

**Fix.** `apply` omits that empty transaction, so existing files are safe too. `resolve --apply` refuses an item that version 5 has erased, and a rerun of `apply` stores its writes again.
An item that version 5 has already resolved stays closed.

**Tests.** `TestConflictOfLastRemovedTransactionKeepsItsWrites` and `TestConflictWithErasedWritesNeedsAnotherRun`.

**Cost.** None.
