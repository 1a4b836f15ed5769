# `dr import` said that running nodes do not answer

- **Found by** a model-run independent test of the operator's tools.
- **Symptom.** Every primary node ran on an empty directory, and `dr import` of their disks said `no storage node of the primary site east answers`. The alarm `disk-missing` named only `dr recover`, which drops the writes that only those disks hold.
- **Cause.** Such a node is not admitted while a shard needs its earlier disk, so it cannot receive shards. A new node can, but nothing said so.
- **Fix.** The refusal, which precedes any change, names the cause, the new node and the loss by `dr recover`. So does the runbook, and the alarm puts `dr import` first. Importing into a waiting node was not attempted: it would change the rule of admission.
- **Elsewhere.** The same refusal covers a site whose nodes are all down.
- **Test.** e2e: `TestImportBesideEmptyPrimaryNodesNeedsNewNode`, which also checks that no write is lost.
- **Cost.** None.
