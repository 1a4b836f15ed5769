# The expired keys of one tag were removed at 5 a second

**Found by** a model-run independent test of the core.

**How it showed.** With 2,000 shards and 400 other puts with a ttl each second, under 170 of 60,000 expired keys were gone after 34 s. The others stayed readable.

**Cause.** Each step of a tick reserved half of the node's credit before any step returned the unused part. A shard behind about 14 others got only its 16 free keys, once in each pass.

**Fix.** The steps of the pass use no credit. A shard that reaches its limit joins a queue, among which each tick divides the credit.

**Test.** `TestBacklogOfOneShardGetsCreditOfNode`.
