# A second import to the same node reused versions

**Found by** a model-run independent test of the fixes to forced recovery.

**How it showed.** A shard was imported, moved off that node, lost all replicas, and was imported again. One key got 37 of 40 versions a second time.

**Cause.** The controllers took every request with the same target store for a rerun, which keeps its recovery number.

**Fix.** An import is a rerun only while the shard is still recorded as waiting for one.

**Elsewhere.** An import to the store of an earlier `dr recover` had the same fault. A forced replica itself has the recovery number in its log.

**Test.** `TestSecondImportToSameStoreReusesNoVersion`.

**Cost.** None.
