# A stalled switchover keeps the cluster in async

- **Found by** an independent model-run test of [the fix for the early end of a switchover](switchover-ends-before-majority-moves.md).
- **Symptom.** Each site had two storage nodes, and one of the new primary site was killed during a switchover. After a link cut of 10 s the cluster stayed in async, refused every
  put that required both sites, and said that it waited for the secondary site, whose nodes were all up. Before that fix, sync returned in 4 s. Adding a node ended the switchover. No write was lost.
- **Cause.** The switchover cannot end without a host for third voters. While it runs either site can be promoted, so sync-recover and the floor need a majority of both node sets.
- **Corrected.** `waiting_for` now says that a majority of each site is needed, and why.
- **Fixed later**, see [the switchover](../design/switchover.md). Without the new primary site's majority, a promotion of that site could miss the async state and give a false verdict. Ending the switchover instead
  brings back the earlier bug, in which the loss of the old site leaves shards that only `dr recover` can start.
- **Failed attempt.** A promotion of a site of two nodes needs both, so one node was allowed to prepare a state during a switchover. Sync then returned, but I5 broke in a simulation:
  the other node was cut off through two outages, and the first one's disk was rolled back before a promotion without controllers. Generation 2 started with state 5, although 7 had been used.
  The unchanged code passes that schedule. A promotion trusts current disks in half of a node set (`mayLackPreparedState`), because a majority prepares each state.
  It would have to distrust them, in earlier releases too, which weakens the verdict of every such site with one unverified disk. The change was undone.
- **Test.** `TestStalledSwitchoverEndsSoThatSyncReturns`.
