# Unrelated jitter holds a catch-up at 4 MiB/s

**Found by** a model-labelled test of dc4230ee, and by the outage run on 60 machines.

**How it showed.** After pauses of 15 ms had begun during an outage, 700 MiB took 63 s on idle nodes and an idle link. One throttled source held back sync and the consistent point of all shards.

**Cause.** `latencyMonitor` compared writes with the p99 of the last sync period, and attributed every late one to background work. A transfer stayed with its leader however slow that was.

**Fix.** Late writes leave a source the rate that its idle processors and its disk allow, and pullers move shards away from a slow source. The same case takes 6 s. See [the design](../design/catch-up-spare-capacity.md).

**Tests.** `TestUnrelatedJitterDoesNotThrottleCatchUp`, `TestLateWritesLimitWorkToSpareProcessorTime`, `TestSlowLeaderDoesNotProlongCatchUp`, `TestCatchUpFromUnevenSourcesFinishesWithoutImages`.
The first replaces the expected-failure test, with the same latencies and limit. Its node now reports idle processors, without which the throttling is right.
