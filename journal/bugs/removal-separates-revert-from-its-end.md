# A removal could export the end of a revert before its writes

**Found by** `TestRandomInterleavingsBesideRevertsKeepTheirOrder`.

**How it showed.** A client replaced a reverted key in the epoch of the revert, and a consistent promotion removed both. `apply` took the end alone for that shard's revert, and listed its writes as a conflict. The other shards returned.

**Cause.** The writes of a job and its end have one version, and `orderRewindEnds` depended on their order in an unstable sort.

**Fix.** An end follows all writes through its version. In an existing export, such a revert is a conflict in all shards.

**Tests.** `TestRemovalKeepsEndOfJobWithItsReplacedWrites` and `TestRewindWhoseEndPrecedesItsWritesIsIncomplete`.

**Cost.** None.
