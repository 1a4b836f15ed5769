# `dr recover` ignored a replaced store that still ran

**Found by** a model-run independent test on real processes.

**How it showed.** A partition hid four of seven storage nodes. One of them was also started on an empty directory, at its address on the operator's side.
`dr recover` retired all four without `--confirm-powered-off`. They acknowledged 18 of 32 puts, which were lost.

**Cause.** The check of the leases took any answer at a node's address as proof that its earlier process had stopped. The hidden nodes still counted that process.

**Fix.** A dead node that answers from an empty or rolled-back disk counts like a silent one. A survivor with a store serial above 1 counts for each dead node of which it has no witness,
because that node may still renew its lease with the earlier store. Neither applies to a loopback address, which has only one process.

**Cost.** Only nodes that have shared a shard witness each other, and nothing records when the others have learned of a replacement.
So a cluster with replaced disks, and with nodes that share no shard, can need `--confirm-powered-off` for half of its nodes or fewer.

**Tests.** `TestRecoveryCountsReplacedStoreThatMayRun`, `TestRecoveryIgnoresKnownReplacement`. No test has the rolled-back disk.
