# A node whose heartbeats passed while its data did not was never failed over

**Found by** a model-run independent test of the core.

**How it showed.** One port that dropped packets above 1,400 bytes failed a third of all writes for as long as it lasted, and so did a port of 10 Mbit/s. The status showed every shard serving.

**Cause.** Health depended on heartbeats alone, which are small and have their own connection.

**Fix.** Probes make a round trip on the connection of the Raft messages; docs/internals/architecture.md has the three rules. Each compares peers or needs a witness in the node's own site, so a slow or saturated link fails no node. The steps, with 6 nodes and one run each:

| Rule | Wrong MTU | Narrow secondary port | Narrow primary port |
|---|---|---|---|
| A node without any large probe fails itself; a late peer is degraded after 2 s | No failed write, stall 1.3 to 1.9 s | 690 and 258 refused as overloaded | 43,195 and 59,196 failed |
| Degraded after 600 ms, and reports make the node hand over as slow | | No failed write, 1.1 s | 38,728 failed: a handover needs a current successor, which the port prevents |
| Two reports make the node fail itself | | No failed write, 0.8 s | No failed write, 1.7 s; 4.1 s behind a FIFO queue |

The kernel of that machine had no `fq_codel`, so only the simulation covers a queue that favors sparse flows.

**Elsewhere.** The Go client's pings share the connection of its requests. [Controllers](controller-leader-with-wrong-mtu.md) and [a node's route across the link](wrong-mtu-across-link-ends-sync.md) were fixed later.

**Test.** `TestNodeThatPassesOnlyHeartbeatsCountsAsFailed` and `TestNodeWithCongestedPortLosesItsRoles`.

**Cost.** A new frame kind and a heartbeat flag, from cluster version 4 on. Each node sends each neighbor about seven more frames of 55 bytes a second, and up to 200 KiB/s within its site while any probe is late. A node with a narrow port retries every 5 to 40 s.
