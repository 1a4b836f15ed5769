# A revert cannot be repeated after a consistent promotion

**Found by** the random recoveries, once they lost a site during a revert. **This bug is open.**

**Symptom.** The primary site was lost during a revert, and `dr promote --consistent` removed writes of a shard. The repeated revert failed with
`no replica has the history of the snapshot`, although the promoted site had all writes up to its time.

**Cause.** The removal raises the shard's `HistoryStart` beyond its own epoch.

**Considered, and not tried.** The removal keeps its history records, so the snapshots before its target look readable. But it does not list its own changes, and
`HistoryStart` also keeps salvages, merged exports and a second removal from reading the change lists across it. A fix needs a second stored bound in the shard's record and images.

**Test.** `TestKnownIssueConsistentPromotionPreventsRevert`. Until then, the random recoveries follow an interrupted revert only with a plain promotion.
