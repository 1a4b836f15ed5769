# A late node imported a shard twice

**Found by** a model-run independent test of the operator's tools.

**How it showed.** Nodes that had missed a promotion were draining when they returned. Some shards served, took writes, and then returned to their
values from before the promotion.

**Cause.** The node inferred which granted shards it had imported from the replicas that it held. A drain had already removed the first ones.

**Fix.** It also counts the shards whose removal its log has recorded. The store is new in its generation, so each such shard has had a leader.

**Elsewhere.** A grant names one store, so a new disk cannot use it. `dr import` surveys the running nodes again after it has placed its shards.

**Test.** `TestLateNodeImportsDrainedShardOnce`.

**Cost.** None.
