# Added nodes deleted the snapshot of a running backup

**Found by** a model-labelled review.

**How it showed.** A backup failed once all replicas of a shard had moved to added nodes.

**Cause.** A backup learns of a new node after up to 5 s. Only a restarted node kept its history meanwhile.

**Fix.** Every process keeps its history for its first 30 s with a catalog, unless that has only the first snapshot of the cluster. This includes a rebuilt node.

**Test.** `TestAddedNodesKeepHeldSnapshot`.
