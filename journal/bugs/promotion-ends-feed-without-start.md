# A promotion ended a feed that had delivered nothing

**Found by** a model-labelled review of that fix.

**How it showed.** A feed without a cursor that started during an outage failed with `changes_lost`, although no write was lost.

**Cause.** The [fix of skipped changes](feed-without-start-skips-changes.md) left the reader without a start once its own snapshot was dropped.

**Fix.** The node names the last earlier snapshot that the promotion has kept, and the reader starts there. That can add earlier changes, and skips none.

**Test.** `TestFeedWithoutStartContinuesAfterPromotion`.
