# Two reverts that one shard had merged returned apart

**Found by** the model that wrote the [design](../design/dropped-rewinds.md), as its known gap.

**How it showed.** Reads during `apply` saw the second revert in only the merged shard. After a conflict between the two, that state remained.

**Cause.** A merged transaction returned with its first revert, and the other shards returned the second later.

**Fix.** The other shards merge their transactions from the first revert to the last, so all return as one job, or are one conflict in each shard.

**Left.** A part of a multi-tag transaction has no sums, and cannot be merged. If one between the reverts uses a key of the first, they still return apart (`TestKnownIssueApplyShowsPartOfSecondMergedRevert`). So they do if the merged transactions exceed 512 MiB, which `apply` holds in memory.

**Tests.** `TestRevertsThatOneShardHasMergedReturnTogether` and `TestConflictBetweenMergedRevertsRefusesBoth`.
