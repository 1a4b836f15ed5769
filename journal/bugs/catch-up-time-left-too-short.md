# The time left of a catch-up stays too short

**Found by** a model-labelled test of the dashboard: 2 to 4 s throughout a catch-up of over a minute. That run was not kept, and was not reproduced. On 12 machines the estimate stayed between 8 and 15 s for 40 s.

**Causes.** The estimate followed the total, which hides a slow node while the others finish. That explains the second run. It also measured from the peak of the last 10 s, and a total that only fluctuates is always below its peak.

**Fix.** The estimate is at least that of the slowest node. After the first 10 s, the rate is at most the median slope between the samples.

**Tests.** `TestEstimateFollowsSlowestNode`, `TestFluctuatingBacklogPredictsNoEarlyFinish`.
