# Postponed following delayed the failover from a healthy node

**Found by** a model-run independent test, as a regression of the [handover of throttled nodes](../design/throttled-nodes.md#two-throttled-partners).

**How it showed.** Two of four primary nodes were paused for 90 to 95% of the time under load, and a third was killed 45 s later. After 5 s, 20 to 40 of 300 shards had no majority. Before that design, none lacked one.

**Cause.** A slow node with a backlog dropped the entries that no client waited for, for as long as the backlog lasted. A failover that needed its vote waited for the catch-up of all of them.
It also resumed dropping them once a failure was older than `max_write_stall`, although the node was still dead.

**Fix.** It postpones for at most `timing.MaxPostponedLag` (3 s) after its replicas were last current, and not at all while a neighbor is unreachable.

**Test.** `TestUnreachableNeighborEndsPostponedFollowing`, and in the simulation `TestPostponedFollowingHasBoundedLag` (a lag of 3.25 s instead of 10 s) and `TestNodeFailsWhileFollowingIsPostponed`.

**Cost.** Postponing now relieves two throttled partners only for 3 s at a time, so a lasting overload refuses more of their writes. A node that is too slow to follow at all still falls behind.

**Still open.** The bound does not end the symptom at pauses of 95% and 14,000 writes/s. These runs shared a busy machine, whose load was lower in the last two rows.

| | Shards without a majority after 5 s | Longest stall, s | Failed writes |
|---|---|---|---|
| Unbounded | 20 | 13.2 | 84,237 |
| Bounded | 0; 75; 71 | 16.3; 15.4; 16.5 | 132,455; 128,647; 127,632 |
| No postponing | 0 | 7.8 | 132,870 |
| Before the handover design | 0 | 10.1 | 162,214 |

In the run with 75, a slow node also declared its network stalled for 6 s. Catch-up probably costs such a node more than following does; that was not traced. Removing the postponement is the next step,
once the case for which it was built has been measured without it. `TestKnownIssuePostponedFollowingLeavesVoterBehind` shows the remaining lag.
