# `dr fence` refused a current replica during a drain

**Found by** a model-run independent test of promotions during a drain, on real processes.

**How it showed.** The primary site was lost during the drain of a secondary node, and another secondary node was down. The fence needed `--confirm-data-loss`, because 5 to 34 shards had "moved to the missing nodes".

**Cause.** A layout changes before its replicas do. The [check for outdated replicas](outdated-replica-counts-as-coverage.md) took every replica outside the layout for a replaced one, and the shard's other secondary node for its successor.

**Fix.** A replica outside the layout counts if its own node knows that layout, and its log lists every missing node as a member. It then ran during the move, and no missing node has replaced it.
The verdict and the report's missing members are unchanged.

**Rejected.** The second condition alone also accepts a node that was down throughout the drain, and lacks its sync writes.

**Test.** `TestFenceDuringDrainRefusesOnlyOutdatedReplica`. The simulation no longer requires the refusal if a replica has every missing node of the layout as a member.
On real processes with 1,500 shards, the fence refused 29 shards before the fix. After it, the fence and a consistent promotion succeeded and kept all 96 writes that had required both sites (one run each).
