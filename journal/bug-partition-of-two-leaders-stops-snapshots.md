# A partition between two primary nodes stops snapshots

**Found by** an independent test of the core (model-labelled).

**How it showed.** With the path between the leader of shard 0 and another primary node dropped, every shard served, but `snapshot create` and `backup` timed out.

**Cause.** The leader of shard 0 coordinates each round, and needs a direct answer from every shard leader. Neither node loses a majority, so no leadership moves.

**Open; no fix was tried.** It needs a relay for the rounds, or a choice of the coordinator by reachability. No data is lost.

**Test.** `TestKnownIssuePartitionOfTwoLeadersStopsSnapshots`.
