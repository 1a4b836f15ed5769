# A link cut soon after `dr import` leaves the shard without a majority

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** Both primary nodes of a shard of 140 MB or more die, and their disks are imported. The link fails just after the first successful write.
- **Symptom.** Puts failed with `no_majority` until the link returned 20 to 36 s later, in 3 of 3 runs, although three primary nodes were up. With the cut 25 s later they succeeded,
  as they did in 2 of 2 runs before [the import kept a secondary replica](import-deletes-secondary-copies.md).
- **Cause.** From reading: the kept learner is current at once, so `planVoters` makes it the second of two voters while the second primary replica has no copy. Before, it first needed a copy across the link.
- **Status.** Open. In an attempt, the learner waited until the primary site had two voters. A second primary node at `disk-low` then kept the shard on one disk and the cluster out of sync,
  and the loss of that disk lost 316 of 602 writes. That was worse, so the attempt is undone.
- **Test.** `TestKnownIssueLinkCutAfterImportEndsMajority`.
