# A late node with an empty disk kept shards from resuming

**Found by** a model-run independent test of the fixes to forced recovery.

**How it showed.** Both nodes of an unavailable shard had returned intact, and it stayed unavailable. A third node that missed the promotion had returned with a new disk.

**Cause.** The controller waited for the offer of every late node, and a node without an earlier store makes none.

**Fix.** One such running node is not waited for, if every member that the best log lists has made an offer. Two still are: they can be the shard's current nodes with
unmounted volumes, and the offered logs outdated.

**Elsewhere.** `dr readmit` and `dr import` never waited for other nodes.

**Test.** `TestLateNodeWithEmptyDiskDoesNotBlockResumption` and `TestEmptyDisksDoNotLetOutdatedReplicasResumeShard`.

**Cost.** With several empty disks, the shards need `dr readmit`.
