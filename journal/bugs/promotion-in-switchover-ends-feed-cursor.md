# A promotion during a switchover ended a cursor, or took a change back

**Found by** a model-run independent test.

**How it showed.** A switchover stalled, the old primary site was lost, and the other was promoted with all its disks. In one case an intact cursor got `changes_lost`. In another, the default feed had delivered a dropped write.

**Cause.** During a switchover the floor describes the old primary site. The new one stored no proof that it was complete, and a node that had missed the switchover served writes that it lacked.

**Fix.** The controller sends the feed a floor of its own, which does not advance while both sites can be promoted. See [the design](../design/feed-history.md).

**Test.** `TestCursorSurvivesPromotionDuringSwitchover`.

**Cost.** The default feed pauses during each switchover.
