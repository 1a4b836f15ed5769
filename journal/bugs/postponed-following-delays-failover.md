# Postponed following delayed the failover from a healthy node

**Found by** a model-run independent test, as a regression of the [handover of throttled nodes](../design/throttled-nodes.md#two-throttled-partners).

**How it showed.** Two of four primary nodes were paused for 90 to 95% of the time under load, and a third was killed 45 s later. After 5 s, 20 to 40 of 300 shards had no majority. Before that design, none lacked one.

**Cause.** A slow node with a backlog dropped the entries that no client waited for, for as long as the backlog lasted. A failover that needed its vote waited for the catch-up of all of them.
It also resumed dropping them once a failure was older than `max_write_stall`, although the node was still dead.

**Fix.** The postponement is removed. A first fix bounded it to 3 s, which did not end the symptom at pauses of 95% and 14,000 writes/s, and left it little effect.

**Test.** In the simulation, `TestSlowNodeWithBacklogKeepsFollowing` (the bounded version lagged by 3.25 s) and `TestNodeFailsBesideSlowNodeWithBacklog`.

**Cost.** Two throttled partners keep the work of following, so an overload can refuse more of their writes. The case for which the postponement was built has not been measured without it.

These runs shared a busy machine, whose load was lower in the last two rows.

| | Shards without a majority after 5 s | Longest stall, s | Failed writes |
|---|---|---|---|
| Unbounded | 20 | 13.2 | 84,237 |
| Bounded | 0; 75; 71 | 16.3; 15.4; 16.5 | 132,455; 128,647; 127,632 |
| No postponing | 0 | 7.8 | 132,870 |
| Before the handover design | 0 | 10.1 | 162,214 |

In the run with 75, a slow node also declared its network stalled for 6 s. Catch-up probably costs such a node more than following does; that was not traced.
