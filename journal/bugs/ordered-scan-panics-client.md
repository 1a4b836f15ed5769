# The Go client panicked in an ordered scan

**Found by** a model-run independent test of the clients.

**How it showed.** `export --live` panicked with an index out of range during a rolling restart, in two of two runs with 64 shards.

**Cause.** A node filled its page, and then every one of its shards refused a continuation. The client queued a further read of that node for an empty list of shards.

**Fix.** Such a page has no continuation. The retries of the refused shards start from the same key as the page did, so they cover it.

**Elsewhere.** The merge within a node has one shard for each source, so its sources cannot become empty.

**Test.** `TestNodeThatRefusedEveryShardGetsNoContinuation`.

**Cost.** None.
