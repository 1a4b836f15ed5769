# A rollback went too far back after a long outage of a secondary node

**Found by** a model-run independent test, by reading the code.

**How it showed.** After over 1,024 cursors above the floor of the feed, a promotion that dropped only the last few would roll a single-site feed back to the 1,023rd. No change was lost.

**Cause.** The full list of those cursors replaced only its last entry.

**Fix.** It keeps the oldest 512 and the newest 512. A promotion that returns to a cursor between them still rolls back to the 512th.

**Test.** `TestFullRollbackTrackerKeepsOldestAndNewestCursors`.
