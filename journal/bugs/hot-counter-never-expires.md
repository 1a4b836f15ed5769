# A hot counter never expired on a slow link

- **Found by** a model-run independent test of dc4230ee.
- **How it showed.** With a round trip of 70 ms and 64 clients, a counter with a ttl of 3 s still had its value after 20 s.
- **Cause.** Its removal held newer prepares back for a fixed 100 ms, which was less than the earlier intents needed.
- **Fix.** The removal waits like any write, once for each key. The doubling timeout of a stalled key protects the additions instead. See the [design](../design/lock-waits.md).
- **Tests.** `TestExclusiveRequestsOvertakeAdditionsOnSlowLink`, `TestStallTimeoutOfKeyDoubles`.
