# An ordered scan beside transfers was slow, or timed out

- **Found by** a model-labelled test of dc4230ee, and a run on 60 machines.
- **How it showed.** With one large tag under the prefix, transfers and nodes that pause for up to 100 ms, a scan returned 3,000 to 4,000 keys/s. If its pages had grown before they reached the tag, it failed with `timeout`.
  The CLI's `scan` and `export` used 1.0 to 1.3 GiB.
- **Cause.** A shard returned 1,000 keys for each read, and each read waited for every intent with the prefix. The client sized pages by their whole duration, asked every node for a whole page, and discarded its keys at the deadline.
  The CLI formatted a page of 32 MiB at once, with a GC percent of 800.
- **Fix.** [Scans beside transactions](../design/scans-beside-transactions.md).
- **Tests.** `TestScanWaitsOnlyForIntentInsideItsPage`, `TestLargeTagNeedsFewReads`, `TestScanContinuesAfterUnansweredReadOfGrownPage`, `TestPageSizeDependsOnlyOnCostOfData` and `TestFirstReadsOfManyNodesTotalFewPages`.
  `TestRandomScansIncludeAcknowledgedTransactions` checks scans on real processes against the acknowledged transactions, and `TestScanReturnsEachKeyOnce` now draws placeholders, end keys and growing pages.
