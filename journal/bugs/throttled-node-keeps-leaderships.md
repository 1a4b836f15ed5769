# A throttled node kept its leaderships and refused writes

**Found by** a run on 60 separate machines, and reproduced by a model-run independent test.

**How it showed.** One primary node lost 70% of its CPU time under load. It refused tens of thousands of writes and stalled its shards for over 10 s, while its site was 40% idle.
Its verdict came after 10 s or not at all, and then ended and returned.

**Cause.** The only evidence of slowness was late heartbeats, which a node's own queue also causes. So a node with 4,096 unfinished writes could not become slow, nor stay so, although the
throttling had caused that queue. The verdict also needed twice the episodes of the partners, whose count is bounded at four a second and was raised by their jitter. A relieved node had few late heartbeats, and took its roles back.

**Fix.** `throttlingMonitor` judges a node by its own tick delay and CPU time, against those that its partners announce. [Throttled nodes](../design/throttled-nodes.md) has the design.

**Test.** `TestThrottlingVerdict`, `TestRelievedNodeStaysSlowWhileItsTicksAreLate`, `TestSaturationDoesNotEndVerdict`, `TestHandoverPostponesShedding`, and in the simulation
`TestThrottledNodeHandsOverOnce`, `TestThrottledSiteDoesNotHandOverInCircles` and `TestThrottledPartnersShareTheirLeaderships`.

**Cost.** From cluster version 6 on, a heartbeat has three to seven more bytes, and each tick reads the CPU clock. A node whose throttling has caused a backlog gets its roles back 25 s after it at the earliest.
