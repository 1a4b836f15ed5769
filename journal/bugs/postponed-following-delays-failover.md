# Postponed following delayed the failover from a healthy node

**Found by** a model-run independent test, as a regression of the [handover of throttled nodes](../design/throttled-nodes.md#two-throttled-partners).

**How it showed.** Two of four primary nodes were paused for 90 to 95% of the time under load, and a third was killed 45 s later. After 5 s, 20 to 40 of 300 shards had no majority. Before that design, none lacked one.

**Cause.** A slow node with a backlog dropped the entries that no client waited for, for as long as the backlog lasted. A failover that needed its vote waited for the catch-up of all of them.
It also resumed dropping them once a failure was older than `max_write_stall`, although the node was still dead.

**Fix.** It postpones for at most `timing.MaxPostponedLag` (3 s) after its replicas were last current, and not at all while a neighbor is unreachable.

**Test.** `TestUnreachableNeighborEndsPostponedFollowing`, and in the simulation `TestPostponedFollowingHasBoundedLag` (a lag of 3.25 s instead of 10 s) and `TestNodeFailsWhileFollowingIsPostponed`.

**Cost.** Postponing now relieves two throttled partners only for 3 s at a time, so a lasting overload refuses more of their writes. A node that is too slow to follow at all still falls behind.
