# Large writes on a healthy link started async

**Found by** a model-run independent test of the core.

**Symptom.** At twice the capacity of a 100 Mbit/s link, with values of 4 KB or more, the cluster left sync.

**Cause.** Admission counted requests. A few hundred large ones were more than 3 s of the link, after which a shard counts as blocked.

**Fix.** A node runs only the bytes that it completes in 750 ms. The excess waits in front of its loop, and is refused beyond 2 s of work once the window has been full for a second.

With that alone, values of 1 MB and a link of 20 Mbit/s still started async. A peer acknowledges nothing while one large entry crosses, so the allowed silence now grows with the largest recent write.
The smallest window also shrinks from 512 to 96 KiB after a write that took a second.

**Tests.** `TestLargeWritesDoNotCongestSaturatedLink`, `TestLargeWritesOnSlowLinkStayInSync`. `TestLargeWritesOfStallAreNotRefused` failed on the first version, which took the end of a stall for a low capacity.

**Cost.** Beyond a round trip of 750 ms, a node writes only its smallest window per round trip. Beside large writes, a link that passes heartbeats but no data is recognized up to 2.5 s later.
It was not measured with 60 nodes, whose first windows together need about 100 Mbit/s to cross in 3 s.
