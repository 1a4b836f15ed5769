# The report called writes retained that `dr recover` had dropped

**Found by** a model-run independent test of verdicts.

**How it showed.** After `dr recover` and then a promotion, `retained_versions` contained the versions of absent writes.

**Cause.** One range from version 1 stood for the committed log, as if no recovery had cut it.

**Fix.** Each forced configuration records the log that it continued, and the ranges omit the versions between that log's end and the forced term.

**Elsewhere.** The reports of `dr recover` and `dr import`, and amended reports, use the same function.

**Test.** `TestReportOmitsVersionsThatForcedRecoveryDropped`.

**Cost.** The record needs cluster version 4. A recovery under an earlier version has left none.
