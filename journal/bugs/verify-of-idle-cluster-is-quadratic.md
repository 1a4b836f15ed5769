# `verify` of an idle cluster was quadratic in the replicas of a node

**Found by** a model-run independent test at scale.

**How it showed.** 100,000 idle shards on six nodes needed 25 minutes, with every event loop busy.

**Cause.** For each replica, and for each millisecond of a backup, the event loop locked every shard to look for a recent command.

**Fix.** The store keeps the highest epoch of a command in one variable.

**Test.** `TestRecentCommandIsFoundWithoutVisitingShards`.
