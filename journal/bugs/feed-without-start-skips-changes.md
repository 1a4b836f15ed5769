# A feed without a start skipped changes

**Found by** a model-run independent test.

**How it showed.** A Python or Java consumer reconnected before its first cursor, and silently missed 20 of 20 puts that were acknowledged after its call.

**Cause.** The first cursor waits for the floor, and each connection without a start took a new snapshot. The reader behind Go, gRPC, HTTP and the command line did the same when a promotion dropped its first snapshot, or that expired.

**Fix.** Both libraries create the snapshot once, and pass it until they have a cursor. The reader takes no second snapshot, and fails with `changes_lost` or `snapshot_expired`.

**Test.** `test_reconnection` in `clients/test/test_feed.py`, for both clients, and `TestNewFeedTakesNoSecondSnapshot`.

**Cost.** A consumer that started during an outage had to start again after a promotion, until [a later fix](promotion-ends-feed-without-start.md).
