# A promotion took back delivered changes without a confirmation

**Found by** a model-run independent test.

**How it showed.** One secondary node was paused while the default feed delivered writes. The primary site and another secondary node were lost, and the promotion dropped 26 of 64 delivered changes.

**Cause.** The floor advances with one secondary replica of a shard, and the promotion did not compare its logs with the floor.

**Fix.** While the feed is enabled, `dr promote` refuses if nodes are missing and a shard is behind the floor. It names the nodes. With `--confirm-data-loss` it still takes those changes back, and the consumers get `changes_lost`. See [the design](../design/feed-history.md#missing-nodes).

**Test.** `TestPromotionWaitsForOnlyNodeWithFloor`.

**Cost.** One more step in such a promotion.

## The dry run omitted the refusal

A model-run independent test of that fix found that both commands which the dry run printed were refused, with the advice for unavailable shards. The dry run discarded this refusal, and those for missing replicas too.
It now lists them under `refusals` and adds the flag to its next steps, and the error has its own advice. The test above and `TestDryRunWithRefusalAddsConfirmationToEachStep` show it. The cost is one field of the report.

## A rolled-back node bypassed the refusal

The same test restarted the only node with the changes on an earlier copy of its disk. The refusal needed a missing node, so 26 of 64 changes were taken back without a confirmation.
It now also counts rolled-back nodes, and restarted ones whose disks are neither verified nor attested. During a switchover an intact restart looks the same, so only a witnessed rollback counts then. `TestPromotionWithRolledBackNodeNeedsConfirmation` shows it.

## A confirmed promotion still took changes back

The refusal left a lost node's operator no choice but to confirm. The feed now [waits for both secondary replicas](../design/feed-history.md#missing-nodes), so the promotion continues its cursor from either one.
`TestConfirmedPromotionTakesBackNoDeliveredChange` fails without that, and the random promotions excuse `changes_lost` only after two lost nodes instead of one.

The cost is a pause of the default feed while a secondary node is down: for `repair_after`, 5 minutes by default, and the repair (`TestFeedResumesAfterRepairOfSecondaryNode`).
