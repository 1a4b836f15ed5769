# A repair never started after a forced recovery

**Found by** a model-run independent test, which saw a repair stay at 0 of 11 once.

**How it showed.** In a simulation, a shard was forced on a third voter that had copied the data. It then kept one replica, and the cluster stayed in async.
Whether the first observation had this cause is unknown.

**Cause.** All nodes of the layout were retired, and the planner moves a shard only if one of them runs.

**Fix.** The controllers add the forced replica to a layout without a running node.

**Elsewhere.** An import already did so, and shares the function.

**Test.** `TestShardForcedOutsideItsLayoutIsRepaired`.

**Cost.** None.
