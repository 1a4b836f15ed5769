# A resolution erases a later dropped write that a client has retried

**Found by** a model-run independent test. Version 5 has it too.

**How it showed.** A promotion dropped a credit of 900, its revert to 100, and a payment of 7, which the client then retried. `apply` listed only the revert, and its resolution left 100 instead of 107, in 8 of 8 accounts. A put in place of the revert had the same effect.

**Cause.** A transaction whose request the promoted site has executed is skipped, even if it depends on a conflict. The resolution of that conflict then replaces the value that has the retry.

**Fix.** For transactions of one tag, `apply` lists the retried one as `dependent`, and each resolution records the keys that it has put or deleted. If those records show that all writes of the retry are erased, its resolution executes it again.
If only some are, or a key has had another write than an addition since, it stays open as `possibly_applied`. The cost is one record for each key that a resolution replaces.

Listing alone would not have been enough: a client can also retry between `apply` and the resolution, which then answered `already_applied`. Refusing the earlier conflict would have let one retry block a revert in all shards.
The first version listed the retry only behind a put or a delete, and its dry run disagreed with the real run. Both now use the ordinary rule for dependents.

**Open.** The home of a multi-tag transaction answers that it is present before any shard checks its dependencies, and a resolution cannot execute only the erased parts. The resolution of a multi-tag transaction or of an addition records no key.

**Test.** `TestResolutionRepeatsRetriedLaterWrites`, `TestResolutionRepeatsRetriedLaterPut`, `TestResolutionSkipsIntactRetries` and `TestPartlyErasedRetryStaysOpen`.
`TestKnownIssueResolutionErasesRetriedLaterTransfer` and `TestKnownIssueResolutionAddsToRetriedLaterPut` show what is open.
