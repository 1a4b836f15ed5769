# A second promotion split a reapplied revert

**Found by** a model-run independent test. It was a regression.

**How it showed.** `apply` put back 200 transfers and the revert of their credits, while only some of 16 shards replicated. After a consistent promotion and its `apply`, 76 credits stayed, and all 200 retries succeeded.

**Cause.** The revert's writes had got new versions, and its markers had not. The history had only its changed keys, so the removal put the end into another unit than the writes. The code that names the old version in the history mistook a renumbered put for an old one.

**Fix.** The history records each reapplied job, restore and revert as one transaction ([design](../design/past-epochs.md)). Moving the markers to the unit of the rewind would have left the request IDs of a renumbered merged transaction behind, and would have merged two reverts of one epoch.

**Test.** `TestRemovalKeepsRenumberedRevertWhole` and `TestRandomRetriesAroundDroppedReverts`.
