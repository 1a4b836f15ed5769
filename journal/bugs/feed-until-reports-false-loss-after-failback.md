# `--until` reported a false `changes_lost` after a failback

**Found by** a model-run independent test.

**How it showed.** A feed between two snapshots from before a promotion without data loss failed once the rejoined site was the primary again.

**Cause.** A rejoined node had no catalog of the earlier generation, and so listed none of its snapshots. The reader took that omission for a loss.

**Fix.** The reader asks the nodes for their verdict on an `until` that they have not listed. Nodes also copy the earlier catalogs, so a backlog has its cursors. See [the design](../design/feed-history.md).

**Test.** `TestNodesDecideOnUnlistedUntil` and `TestBacklogOfEarlierGenerationHasItsCursors`.

**Cost.** One more query for such a feed.
