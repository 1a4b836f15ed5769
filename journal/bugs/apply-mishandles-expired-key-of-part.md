# `apply` mishandled expired keys in a transaction across shards

**Found by** a model-run independent test.

**How it showed.** An addition to a counter that had expired before `apply` was a false conflict if its transaction then replaced the key. Otherwise the feed had the transfer without that debit. A key that had expired in the old site stayed beside a transfer that required its absence.

**Cause.** The sender replaced all writes of an expired counter by deletes, which is right only for final additions, and hides them from the feed. The check for values that only the old site had expired covered additions, but not conditions.

**Fix.** The part deletes the expired value, repeats the additions to it without bounds, and deletes the sum unless a later write replaces it. A condition of absence removes a value with a `ttl` first.

**Test.** `TestReturnedWritesFollowAdditionToExpiredCounter`, `TestReappliedTransferHasDebitOfExpiredCounter` and `TestReturnedTransferRemovesExpiredKeyOfCondition`.

**Cost.** Two more writes for each such counter. A part without room for them has only the delete.
