# The pause of the feed was not reported, and expired its cursor

**Found by** a model-run independent test.

**How it showed.** While a secondary node was down, the default feed paused, and the status named only the node. After `feed_retention`, the consumer got `snapshot_expired`.

**Cause.** The feed had got [its own floor](../design/feed-history.md#missing-nodes), but the retention still counted from the floor of the history.

**Fix.** The retention counts from the feed's floor, and still yields to a nearly full disk. The controller leader adds a degraded reason with the nodes for which the feed has waited for 10 s.
The cost is the disk space of the records of a pause, also if no consumer runs.

**Test.** `TestStatusNamesNodeThatPausesFeed`, `TestPauseBeyondRetentionKeepsCursor`.
