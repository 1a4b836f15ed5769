# A feed that waited for memory made other calls fail

**Found by** a model-run independent test.

**How it showed.** Beside a feed of 150,000 counters with long keys, 45 of 57 puts of 900 KB were refused, and so was `shard list`.

**Cause.** The largest share could take the whole budget, and kept it while it waited.

**Fix.** The shares together stop at seven eighths. The largest window that a server can forward is smaller by that eighth.

**Test.** `TestWaitingFeedLeavesMemoryToRequests`.
