# Retired nodes acknowledged writes behind a partition

**Found by** a model-run independent test of the journal's limits.

**How it showed.** In async, a partition hid both primary replicas from all servers and the operator, but not from a client. After `dr recover`, they and the forced shard each acknowledged a withdrawal of the whole balance.

**Cause.** They were a majority of their last configuration, and needed nothing else to serve.

**Fix.** A [serving lease](../design/serving-lease.md), for which `dr recover` and `dr import` wait. That page has the cost, and the case that remains.

**Elsewhere.** In sync, the same nodes served stale reads, and a leader with its secondary voter also writes. The lease applies in every mode.

**Test.** `TestRetiredNodesServeNothingBehindPartition`.
