# `dr fence` refused a current replica during a drain

**Found by** a model-run independent test of promotions during a drain, on real processes.

**How it showed.** The primary site was lost during the drain of a secondary node, and another secondary node was down. The fence needed `--confirm-data-loss`, because 5 to 34 shards had "moved to the missing nodes".

**Cause.** A layout changes before its replicas do. The [check for outdated replicas](outdated-replica-counts-as-coverage.md) took every replica outside the layout for a replaced one, and the shard's other secondary node for its successor.

**Open.** The refusal changes nothing, and starting the other secondary node ends it (`TestKnownIssueFenceDuringDrainRefusesCurrentReplica`).

**A failed attempt.** A replica outside the layout counted if its own node knew that layout, and its log listed every missing node as a member. With 1,500 shards on real processes, that ended the refusal of 29 shards.
The argument was that such a node ran during the move, and that no missing node has replaced it. That is wrong: it shows that the move had begun, not that it is unfinished.

A model-run independent test stopped the drained node 0.3 s into its drain. The move finished, and 200 sync writes followed. With only that node running, `dr fence` and `dr promote` dropped all 200 without `--confirm-data-loss`, in 4 of 4 runs.
The simulation missed it, because the same change had given its checker the same exemption. Both were undone (`TestFenceRefusesReplicaThatStoppedDuringDrain`).

The membership alone, without the layout, also accepts a node that was down throughout the drain (`TestFenceRefusesReplicaThatStoppedBeforeDrain`).

**Not tried.** The disk of the drained node is the same in both histories, so a fix needs evidence from another node. The successor, if it answers without a replica, or the survivors' floor could supply it.
