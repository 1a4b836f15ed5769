# A late node keeps the grant of a deleted store

- **Found by** an independent model-run test of late nodes, on real processes.
- **Trigger.** The quarantine directory from which a node imports after a promotion, or the files of its applied state, are deleted before the import ends.
- **Symptom.** The shard stayed unavailable, with and without a restart of the node, and also after `node purge --confirm-data-loss`. With the node named as dead, `dr import` kept all 51 writes.
- **Cause.** Without a quarantine directory, `resumeShards` starts no `Resumer`, and `RunResumers` of the simulation does the same. `sendShards` treats an absent directory or replica as transient.
- **Status.** Open, and no fix was attempted. Untested idea: Release a grant for which the node has no replica, also if it has no quarantined store.
- **Test.** `TestKnownIssueGrantOfDeletedStoreBlocksImport`.
