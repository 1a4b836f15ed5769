# A partition between two primary nodes stopped snapshots

**Found by** an independent test of the core (model-labelled).

**How it showed.** With the path between the leader of shard 0 and another primary node dropped, every shard served, but `snapshot create` and `backup` timed out.

**Cause.** The leader of shard 0 coordinates each round, and needed a direct answer from every shard leader. Neither node loses a majority, so no leadership moves.

**Fix.** The coordinator polls each unreachable node of its site through every node that it reaches, and the first answer selects the relay for that round. The protocol already
tolerates delayed and duplicated messages, and each hop activates the state ID of the previous one. In the tester's script, the snapshot, the read and the backup now succeed (one run).

**Test.** sim: `TestSnapshotsContinueDuringPartitionOfTwoLeaders`.

**Cost.** Two message kinds, so the fix needs cluster version 4. Each poll carries a few more bytes for each unreachable node. A relayed round holds responses for two more hops.

**Elsewhere.** Claims and closures pass between a leader and its members, where a majority suffices. They are not relayed.
