# `resolve --apply` refused a cycle that did not exist

- **Found by** an independent model-run test on real processes. It was a regression of [the check for merged cycles](resolved-merged-revert-restores-replaced-value.md), and never released.
- **How it showed.** A second promotion removed an `apply` of puts, their revert, and later puts. The resolution refused, and its advice discarded 14 of 24 acknowledged puts.
- **Cause.** The check compared a write's version with the revert's position. A removal gives a reapplied transaction an ID and a position of the second generation, but its writes keep the versions of the first. So each seemed to precede the revert.
- **Fix.** A version counts only if it is in the same generation's range as the revert, and a transaction of one shard is compared by its position.
  A reapplied revert still counts as merged, because `apply` orders by that too. That alone causes no refusal.
- **Test.** `TestRemovedReapplicationHasNoMergedCycle`.
