# A client failed the writes of some shards for a whole link cut

**Found by** a model-run independent test. Cluster version 5 has it too.

**How it showed.** Secondary nodes led some shards when the link failed, after the death of a slow node's partner. The primary site elected new leaders, but a running Go client that still reached both sites
failed 1,608 and 1,397 writes with `no_majority`, until the heal 31 s later. A new client had no error.

**Cause.** The isolated leader answered `CodeNoMajority`, so the router asked the next slot, the learner. That named the isolated leader, and the router followed the hint. It never asked a primary node.

**Fix.** After that answer from the secondary voter of the layout, `bypassSecondarySite` selects an available node of the primary site, whose vote any successor needs.

**Test.** `TestWriteLeavesIsolatedSecondaryLeader`. The original case has no failed write, and a longest stall of 3.3 s.
