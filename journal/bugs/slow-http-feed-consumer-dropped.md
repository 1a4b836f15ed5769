# A slow HTTP consumer of the feed was dropped

**Found by** a model-run independent test.

**How it showed.** At 100 KB/s it was dropped at the same point each time.

**Cause.** Each page had a write deadline of 10 s, but Linux wakes a writer only once a third of its send buffer is free.

**Fix.** The feed has no write deadline. `TCP_USER_TIMEOUT`, which the listener already set, ends a connection that accepts nothing for 10 s.

**Test.** `TestOnlyStalledHTTPFeedEnds`.
