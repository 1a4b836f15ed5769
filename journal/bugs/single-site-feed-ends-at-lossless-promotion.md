# A single-site feed ended at a promotion that lost nothing

**Found by** a model-run independent test.

**How it showed.** With one secondary node down, a current consumer got `changes_lost` if it had started after that node stopped. Otherwise it rolled back to that moment, and got `snapshot_expired` beyond `feed_retention`.

**Cause.** The only target of a rollback was the last cursor below the floor of the feed, which pauses while a secondary node is down.

**Fix.** A reader rolls back to its last cursor that the promotion has kept. One that has reconnected knows only its cursor, which now names the start until a later one is safe. The nodes [keep those changes](feed-pause-unreported-and-expires-cursor.md).
If the promotion has dropped the start too, a rollback to it precedes `changes_lost`.

**Test.** `TestSingleSiteFeedSurvivesPromotionWithoutSecondaryNode`.
