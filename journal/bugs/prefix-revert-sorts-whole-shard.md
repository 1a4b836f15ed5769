# A revert of a prefix sorted every change of the shard

**Found by** a model-run independent test.

**How it showed.** With 4 million other changes, a dry run took 94 s instead of 7, and did not finish in 300 s beside 16 idle feeds.

**Cause.** `FindSplitKey` sorted all changes, with one scan for each buffer. Empty shares made that buffer smaller.

**Fix.** A first scan marks the hashes of the groups with and without the prefix, and only those with both are sorted. Empty shares do not count. The dry runs took 9.2 and 8.7 s. With many millions of changes on both sides of the prefix, the filter saturates.

**Test.** `TestSplitKeyOfLargeShardNeedsAtMostTwoScans`, `TestSharesLeaveMemoryToRequests`.
