# Sync started although shards had lost their secondary replicas

**Found by** a model-run independent test of the core.

**How it showed.** While sync-recover waited for some shards, 21 of 64 others lost both secondary disks. Sync started 8 s later.

**Cause.** The controller counted a recovery marker for good, whatever became of the replicas that held it.

**Fix.** The proposal of sync and its activation each also need current reports in which every shard serves, and none is lagging or unconfirmed.

**Elsewhere.** The promotion check and the count of single-site writes already use current reports. A loss within the detection time before the switch is not seen, and is the same as one just after it.

**Test.** `TestSyncWaitsForShardThatLostReplicasAfterItsMarker`.

**Cost.** A shard that becomes unavailable, or whose copies in one site are all damaged, now holds the cluster in sync-recover after its marker too.
