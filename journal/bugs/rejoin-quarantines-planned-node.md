# A node of the promotion's plan was quarantined after the rejoin

**Found by** a model-run independent test of the core.

**Symptom.** A secondary node crashed during `dr promote`, after its logs were chosen. The promotion finished with `--allow-missing-nodes`, and the other site rejoined.
The node then returned intact, and was told to quarantine its store. 85 of 128 shards had no majority, and the advised `dr recover` dropped up to 164 of 300 sync writes.

**Cause.** The controllers protected such a store only until the rejoin, and the rejoin checked only the nodes that were running.

**Fix.** A store of the plan that this generation has never admitted stays protected until an operator retires it. The status asks for `dr promote`, which now starts the plan on it after a rejoin too.

**The same mistake elsewhere.** A node that the plan does not include keeps offering its store after a rejoin. The removals of a consistent promotion could already be completed then.

**Test.** sim: `TestPlannedNodeStartsPromotionAfterRejoin`.

**Cost.** Such a node needs `dr promote` again, even if all its shards have been repaired without it.
