# `node drain` finished while shards needed the node

**Found by** a model-run independent test of operations.

**How it showed.** The draining node and a partner crashed during the last copies. The command exited 0 with unavailable shards.

**Cause.** A node that was down counted as drained once no layout named it. Layouts change before the copies start.

**Fix.** Such a node is drained only once every shard serves with a settled configuration of the current topology. A first version applied that to running nodes too; `node remove` then refused, because the node had not deleted its replicas yet.

**Elsewhere.** `node remove` surveys the leaders, and the barrier uses the same condition as this fix.

**Test.** `TestDownNodeIsDrainedOnlyOnceNoShardNeedsIt`.

**Cost.** The drain of a node that is down does not finish while another node with replicas is down; the command names that node.
