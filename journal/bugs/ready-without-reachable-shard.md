# A node that reached no shard was ready

**Found by** a model-run independent test of the guards.

**How it showed.** With the link cut for the primary storage nodes but not for the controllers, `/readyz` of a secondary node was 200 while all its gets failed.

**Cause.** The controller's count of serving shards counted as proof that this node reaches one.

**Fix.** A node that reaches none of its own shards reads a random key, as a proxy does. Heartbeats alone cannot decide it, because a node without replicas has no neighbors.

**Elsewhere.** The gRPC health service shares the result.

**Test.** `TestNodeThatReachesNoShardIsNotReady`.

**Cost.** Such a probe takes up to 2 s, and fails in proportion to the shards that the node cannot reach.
