# An incremental backup or a revert held every changed key of a shard

**Found by** a model-run independent test.

**How it showed.** After 5 million new keys in one shard, a node with a budget of 592 MiB exceeded 1,233 MiB.

**Cause.** The history is in log order, and the readers sorted it in one map. So did the search for a split transaction.

**Fix.** They sort in passes, in a share of the buffer memory. See [the design](../design/memory-budget.md).

**Test.** `TestSorterOrdersManyBuffersOfChangesWithinItsShare`, `TestRevisionsOfLargeShardStayWithinShare`.
