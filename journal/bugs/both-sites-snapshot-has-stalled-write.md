# A snapshot that required both sites had a stalled write

**Found by** an independent test of [an earlier fix](snapshot-creation-ignores-both-sites.md) (model-labelled).

**How it showed.** After a link cut and before async, the creation succeeded at once. Its token later read a put that had stalled, committed in async, and was lost by a promotion.

**Cause.** The coordinator did not wait in sync. That suffices for committed entries, but a snapshot also has the uncommitted ones below its epoch.

**Fix.** Such a creation waits for the confirmed floor in every mode.

**Elsewhere.** The other callers of `isInBothSites` pass committed entries. A switchover needs [a further check](both-sites-snapshot-ignores-new-primary-site.md).

**Test.** `TestBothSitesSnapshotCreationFailsInSyncBehindCutLink`.

**Cost.** In sync, the creation now waits for the periodic reports that carry the floor. It fails while the floor does not advance, and below cluster version 3, which has none.
