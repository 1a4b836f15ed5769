# `dr reconcile apply` kept an expired key beside a transaction that required its absence

**Found by** a model-run independent test of the fixes to reconcile.

**How it showed.** A hold expired in async, and a client released the order on the condition that the hold was absent. After `apply`, the hold had its old version again, so a late capture succeeded too.

**Cause.** No export has expirations. The promoted shard repeats them, but up to a whole `ttl` later.

**Fix.** An exported condition says whether its key was absent, and the shard removes a value with a `ttl` together with that transaction.
Exporting every expiration was rejected: that joins unrelated transactions, and a copy may outlive its `ttl` as long as nothing depends on the expiry.

**Elsewhere.** Entries take the mark from the condition, merged transactions from the resulting keys, and removals from the history.

**Test.** `TestApplyRemovesExpiredKeyOfCondition`, `TestMergedTransactionRemovesExpiredKeyOfCondition` and `TestRemovalMarksExpiredConditionKeyAsAbsent`.

**Cost.** One more kind of write in the command of cluster version 4. Under version 3, `apply` sends a delete instead.
