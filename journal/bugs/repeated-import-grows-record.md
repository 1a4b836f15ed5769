# Each repeated import made the promotion's record larger

**Found by** a model-run independent review.

**How it showed.** After a few interrupted runs of `dr import` with 20,000 shards, the controllers panicked on a frame above 16 MiB.

**Cause.** Each run appended the log of every remaining shard.

**Fix.** The record keeps the last log of each shard. The next import also shrinks a record that has already grown.

**Elsewhere.** A node sent the record in its answer to every imported chunk, and no longer does. The other state of an import has one element for each shard.

**Test.** `TestRepeatedImportDoesNotGrowPromotionRecord`.

**Cost.** The controller decodes the record once for each batch of shards.
