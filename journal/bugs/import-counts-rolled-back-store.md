# An import counted a rolled-back store as a voter

**Found by** a model-run independent test of the fixes to forced recovery.

**How it showed.** Given an earlier copy of a dead node's disk, `dr import` exited 0 without `--confirm-data-loss`. All 27 keys of its shards lacked a write that another
disk held. The same happened after the node itself had quarantined that copy as rolled back.

**Cause.** The import compared no store with a witness, and nothing recorded why a store was quarantined.

**Fix.** A store does not count if it contradicts the witness of a running node or of another given store. Peers forget their witness once the node has a new
store, so a node that detects a rollback leaves the empty file `rolled-back` in the store.

**Elsewhere.** A promotion and `dr recover` already ask each restarted node. A late node still offers such a store, which may be a shard's last; the report then names
every other member. Exports were not examined.

**Test.** `TestImportDoesNotCountRolledBackStore` and `TestQuarantinedStoreRecordsItsRollback`.

**Cost.** A copy that lacks only batches of other shards needs the confirmation too. Earlier releases ignore the file, and never wrote it.
