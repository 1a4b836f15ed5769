# A cursor failed after five promotions

**Found by** a model-run independent test.

**How it showed.** A cursor within `feed_retention` got `changes_lost` after five promotions in two minutes.

**Cause.** The settings have the retained epochs of only the last four promotions.

**Fix.** None was attempted. The list would have to keep every epoch that the retention still needs.

**Test.** `TestKnownIssueFifthPromotionEndsRetainedCursor`.
