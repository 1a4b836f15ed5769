# An interrupted consistent promotion cannot be completed without a promoted disk

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** The export of a large shard fails, and each promoted disk is then replaced, one at a time.
- **Symptom.** `dr promote` failed for lack of a majority in the old site, and the shard did not serve. `dr rejoin --allow-unavailable-shards` did not refuse, and `dr promote` then advised a new fence.
- **Cause.** `isAwaitingRejoin`, `resumeAfterRejoin` and `CheckRemovals` do not read [the controllers' plan](bug-export-needs-promoted-disk.md).
- **Status.** Open, and no fix was attempted.
- **Test.** `TestKnownIssueHeldUndoNeedsPromotedDisk`.
