# A short cut of a congested link stalled writes beyond their deadline

**Found by** an independent model-run test, which measured a stall of 8.5 s. A simulation confirmed it with 8.4 s.

**How it showed.** A write waited on a congested link, and the link was then cut for 2 s. Async started only after the deadline of gRPC and HTTP calls, which is 8.1 s.

**Cause.** After a short cut, the controller delays async so that the shards can drain. It limited that delay from the expiry of the last lease, as if the stall had begun with the last grant.
But grants continue for the first 3 s of a congestion. With shards that unblock one after the other, the limit thus allowed a stall of 10.75 s.

**Fix.** A node reports the longest wait of its blocked shards. The drain also ends 7.75 s, with the default settings, after the earliest such wait began. A new grant resets that instant.
The same simulation now stalls for at most 7.9 s.

**Tests.** sim: `TestCutAfterCongestionEndsStallBeforeDeadline`; mode: `TestDrainCountsWaitBeforeLastGrant`.

**Elsewhere.** Without a cut, or with one that outlasts the leases, there is no drain, and the stall is 6.9 s. The wait for the leases cannot be shortened (I6).

**Cost.** One protocol field. A short cut of a congested link starts async up to 3 s sooner, in some cases where the shards would have drained. A node with an earlier binary reports no wait.
