# A partial import retired the disk that the skipped shards needed

**Found by** a model-run independent test of the fixes to forced recovery.

**How it showed.** `dr import` skipped the shards with later entries on a third voter, and advised starting the store's node. It had also imported some idle shards, so that node
quarantined its store. The skipped shards could then only be forced, which dropped 8 of 30 writes.

**Cause.** Any import retires the dead nodes' disks first.

**Fix.** While a skipped shard has such a third voter and its best store would still be admitted, the command changes nothing.

**Elsewhere.** Held undos already stop the whole import for the same reason. The other skipped shards need further directories, which a retirement does not affect.

**Test.** `TestImportRetiresNoDiskThatThirdVoterNeeds`.

**Cost.** The other shards wait until the operator starts the node, gives the other store or confirms the loss.
