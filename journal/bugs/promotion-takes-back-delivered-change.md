# A promotion took back delivered changes without a confirmation

**Found by** a model-run independent test.

**How it showed.** One secondary node was paused while the default feed delivered writes. The primary site and another secondary node were lost, and the promotion dropped 26 of 64 delivered changes.

**Cause.** The floor advances with one secondary replica of a shard, and the promotion did not compare its logs with the floor.

**Fix.** While the feed is enabled, `dr promote` refuses if nodes are missing and a shard is behind the floor. It names the nodes. With `--confirm-data-loss` it still takes those changes back, and the consumers get `changes_lost`. See [the design](../design/feed-history.md#missing-nodes).

**Test.** `TestPromotionWaitsForOnlyNodeWithDeliveredWrite`.

**Cost.** One more step in such a promotion.
