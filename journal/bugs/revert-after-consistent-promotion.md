# A revert could not be repeated after a consistent promotion

**Found by** the random recoveries, once they lost a site during a revert.

**Symptom.** The primary site was lost during a revert, and `dr promote --consistent` removed writes of a shard. The repeated revert failed with
`no replica has the history of the snapshot`, although the promoted site had all writes up to its time.

**Cause.** The removal raises the shard's `HistoryStart` beyond its own epoch, because it does not list its own changes.

**Fix.** A second bound keeps the history up to the removal's target, and later writes in the removal's epoch record theirs. Only the comparison of a revert reads it,
and skips the removed changes.

**Elsewhere.** Salvages, merged exports and a second removal still stop at `HistoryStart`. Expiry, damage and a salvage end the second bound too.

**Cost.** The history from before a removal stays until `history_retention`. The bound is a new field of a shard's record and images, so it needs cluster version 4.

**Open before `upgrade finalize`.** An earlier binary cannot parse the field. Without it, `HistoryStart` would have to stay low, and a salvage by such a binary would then
take a removed value from a lagging replica as unchanged. `TestKnownIssueVersion3RemovalPreventsRevert` shows the remainder.

**Test.** `TestRevertReturnsToTimeBeforeConsistentPromotion`, `TestDifferencesSpanUndo`, `TestUndoneWritesSplitNoPrefix` and `TestDamagedHistoryEndsSnapshotsBeforeUndo`.
The random recoveries now follow an interrupted revert with either kind of promotion.
