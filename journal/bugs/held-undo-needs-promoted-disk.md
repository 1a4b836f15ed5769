# An interrupted consistent promotion cannot be completed without a promoted disk

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** The export of a large shard fails, and each promoted disk is then replaced, one at a time.
- **Symptom.** `dr promote` failed for lack of a majority in the old site, and the shard did not serve. `dr rejoin --allow-unavailable-shards` did not refuse, and `dr promote` then advised a new fence.
- **Cause.** `isAwaitingRejoin`, `resumeAfterRejoin` and `CheckRemovals` do not read [the controllers' plan](export-needs-promoted-disk.md).
- **Fix.** `resumeAfterRejoin` and `CheckRemovals` read the controllers' plan, and `advanceRemovals` reads the skipped shards from their record. Both copies need cluster version 4.
- **Elsewhere.** `isAwaitingRejoin` is unchanged, so without a promoted disk a `dr promote` with no incomplete undo is still refused, as after a rejoin. That includes [a run that fails in `JoinParts`](join-of-export-needs-promoted-disk.md). `checkUndoEntries` and `readServedNumbers` still use only promoted disks, and were not tested without them.
- **Test.** sim: `TestHeldUndoCompletesWithoutPromotedDisk`.
- **Cost.** Without a promoted disk, these steps wait for the controllers.
