# The feed could not pass large multi-tag transactions

**Found by** a model-run independent test.

**How it showed.** After 400 MB of them between two snapshots, every read failed with `limit_exceeded`.

**Cause.** Each page has at least one write, so the reader held a value of nearly every shard before the first transaction was complete.

**Fix.** Beyond its buffer, the reader drops such a value, and reads it again when its transaction is next. See [the design](../design/memory-budget.md).

**Test.** `TestLargeTransactionsOfOneWindowStayWithinMemory`, `TestRandomDrillsKeepLargeValuesExactInSmallBuffer`.
