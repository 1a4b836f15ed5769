# A resolution erases a later dropped write that a client has retried

**Found by** a model-run independent test. Version 5 has it too.

**How it showed.** A promotion dropped a credit of 900, its revert to 100, and a payment of 7, which the client then retried. `apply` listed only the revert, and its resolution left 100 instead of 107, in 8 of 8 accounts. A put in place of the revert had the same effect.

**Cause.** A transaction whose request the promoted site has executed is skipped, even if it depends on a conflict. The resolution of that conflict then replaces the value that has the retry.

**Fix.** For transactions of one tag, `apply` lists the retried one as `dependent`, and each resolution records the keys that it has put or deleted. If those records show that all writes of the retry are erased, its resolution executes it again.
If only some are, or a key has had another write than an addition since, it stays open as `possibly_applied`. The cost is one record for each key that a resolution replaces.

Listing alone would not have been enough: a client can also retry between `apply` and the resolution, which then answered `already_applied`. Refusing the earlier conflict would have let one retry block a revert in all shards.
The first version listed the retry only behind a put or a delete, and its dry run disagreed with the real run. Both now use the ordinary rule for dependents.

## Several tags, and additions before a put

The first fix left three cases: a retried transfer, the resolution of a transfer, and an addition that lands on a retried later put.

- The home answers `StatusRetried` instead of closing the transaction, and `apply` lists it if any part depends on a conflict. Its resolution is an attempt with `IsRepair`, in which each shard accepts only erased writes.
  A shard answers `StatusWriteObsolete` for any other key, and the command repeats the attempt without it. That also repairs a partly erased retry of one tag.
- Each key lists the puts and deletes that follow its first conflict. The resolution of an addition looks up their request IDs or receipts, and omits the addition if a retry has executed one.
  A shard whose writes are all omitted still stores its receipt: without it, the random test's later retries failed with `partly_applied`.
- A run that lacks a part closes a retried transaction only provisionally. The random test found that a run without the old disks' export hid the dependency in the other shard.
- A put of a merged transaction counts if its request had no addition.

Repeating the put after the addition would have been simpler, but erases what clients have added since the retry. Adding the retried writes within the earlier resolution would need a search for each put, and other values than the staged ones of a revert.

**Cost.** Two records for each listed put that follows a conflict. A retried transfer needs one attempt for each intact key. An addition reads the later listed puts of its key until it finds a retry. No client's write does more work.

**Limit.** An operator who resolves a later conflict of a key before an earlier put gets the earlier value, with or without retries.

**Test.** `TestRandomResolutionsAroundRetries` draws puts, deletes and additions of up to three tags, retries them before the `apply`, after it and between resolutions, and requires the old site's values.
The scripted cases are `TestResolutionRepeatsRetriedLaterWrites`, `TestResolutionRepeatsRetriedLaterPut`, `TestResolutionSkipsIntactRetries`, `TestResolutionRepeatsOnlyErasedWritesOfRetry`,
`TestResolutionRepeatsErasedPartOfRetriedTransfer` and `TestResolutionOmitsAdditionThatRetriedPutReplaced`.
