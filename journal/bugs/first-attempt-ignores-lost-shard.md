# A transaction locked keys beside a shard that had long been lost

- **Found by** a model-run independent test of dc4230ee.
- **How it showed.** A node's first transaction with a shard without a majority prepared its other shards too. When the home's leader then failed, their keys stayed blocked for the whole outage.
- **Cause.** A coordinator learned of an outage only from a refused step.
- **Fix.** It also prepares a shard first if it reaches neither of its primary voters. An attempt that starts before the loss is detected can still stay undecided, because the lost shard may have voted. See the [design](../design/lock-waits.md).
- **Tests.** `TestLostShardBlocksNoGetsOfOtherShards`.
