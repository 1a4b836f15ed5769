# A late node keeps the grant of a deleted store

- **Found by** an independent model-run test of late nodes, on real processes.
- **Trigger.** The quarantine directory from which a node imports after a promotion, or the files of its applied state, are deleted before the import ends.
- **Symptom.** The shard stayed unavailable, with and without a restart of the node, and also after `node purge --confirm-data-loss`. With the node named as dead, `dr import` kept all 51 writes.
- **Cause.** Without a quarantine directory, `resumeShards` starts no `Resumer`, and `RunResumers` of the simulation does the same. `sendShards` treats an absent directory as transient.
- **Status.** Open. [An absent replica](bug-import-of-emptied-store-panics.md) now releases the grant, but only if the store opens. Untested idea: Also release it if files are absent, or the node has no quarantined store.
- **Test.** `TestKnownIssueGrantOfDeletedStoreBlocksImport`.
