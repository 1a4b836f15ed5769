# The feed gave two transactions one ID

**Found by** a model-run independent test.

**How it showed.** A single-site consumer received a put of an outage, a rollback, and then another put with the same `id`.

**Cause.** The ID had the shard, the log index and the epoch of the shard's oldest intent. A promotion reuses indexes, and an open intent is the same in both sites.

**Fix.** From the first generation of version 6 on, the nodes send the entry's own epoch instead. See [the design](../design/feed-history.md).

**Test.** `TestPromotionReusesNoChangeID`. Every simulated consumer now also checks its IDs across rollbacks. `TestFeedKeepsItsIDsAndCursorsThroughUpgradeAndPromotion` compares the IDs with those of version 5.

**Cost.** One number in the settings.
