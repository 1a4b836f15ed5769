# A late node keeps the grant of a deleted store

- **Found by** an independent model-run test of late nodes, on real processes.
- **Trigger.** The quarantine directory from which a node imports after a promotion, or the files of its applied state, are deleted before the import ends.
- **Symptom.** The shard stayed unavailable, with and without a restart of the node, and also after `node purge --confirm-data-loss`. With the node named as dead, `dr import` kept all 51 writes.
- **Cause.** Without a quarantine directory, `resumeShards` starts no `Resumer`, and `RunResumers` of the simulation does the same. `sendShards` treats an absent directory as transient.
- **Fix.** The controller ends the grant of a running node that reports no quarantined store, which the node does only after its `Resumer` has ended. A `Resumer` releases a grant whose directory is absent.
- **Elsewhere.** Deleted files of the applied state appear as [an absent replica](import-of-emptied-store-panics.md), which already released the grant.
- **Cost.** If the directory is only moved away and back during a grant, the shard needs `dr import`.
- **Tests.** sim: `TestGrantIsReleasedIfNoQuarantinedStoreRemains` and `TestGrantIsReleasedIfOfferedDirectoryIsDeleted`. On real processes, `dr import` kept all 51 writes, with and without a restart.
