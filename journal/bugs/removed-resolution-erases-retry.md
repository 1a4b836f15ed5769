# A resolution that a second promotion had removed erased a retried payment

- **Found by** a model-run independent test on real processes.
- **How it showed.** A promotion dropped a put of 500 and a later addition of 7, which its client retried. The put was resolved in async, and a consistent promotion removed that resolution. After both applies the addition was `already_applied`, and 67 of 120 balances were 500. A removed resolution that had a conflict again also followed a later put of its key.
- **Cause.** The export of removed writes gave each reapplication a new ID, because no undo reopens an item of the work list. So the put recorded no replacement for the first export, and had no position in it.
- **Fix.** The history marks a resolution, and its removed lines keep the ID, with `resolved`. The shard ignores the item that the resolution had closed, and a rerun of the first export keeps the new listing.
- **A second defect.** With its old ID, the resolution preceded a put that a client had made before it. Conflicts with one tag were ordered only by ID, also after a dropped resolution. Those of two generations are now ordered by the positions of their writes, and a removed reapplication by the versions that it has kept.
- **Cost.** A work list with conflicts of two generations reads their writes to order them.
- **Tests.** `TestRetriesAreRepairedAfterRemovedResolution`, `TestRemovedResolutionPrecedesLaterPut`, `TestLostResolutionFollowsEarlierPutOfClient`, `TestRemovedReapplicationPrecedesLaterPut`.

## Still open

`TestRandomResolutionsAroundRetries` with a removal as its second promotion had wrong values in 8 of 60 seeds after the first part of the fix, and the ordering corrected one of those. So that variant is not in the suite. Not every failure was traced.

- A write that `apply` had put back still gets a new ID when it is removed. If it is then a conflict, its resolution can erase a retry, and it has no position if its version was new (`TestKnownIssueRemovedReapplicationErasesRetry`). To keep that ID, the shard must also ignore its permanent marks of executed transactions.
- In one seed, a retried transaction was not listed again after the removal of the resolution that erased it. The likely cause is an item that was closed without a write, which no undo reopens.
- A rerun of the first export replaces the listing of a dropped resolution, which then loses its order with the clients' writes of the second (`TestKnownIssueRerunReordersDroppedResolution`).
