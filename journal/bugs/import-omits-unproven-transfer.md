# `dr import` omitted a dropped transfer from `unproven`

**Found by** a model-run independent test.

**How it showed.** A transfer that was acknowledged in sync was absent after `dr import --confirm-data-loss`, and `unproven` was empty.

**Cause.** The list had only commands with `Writes`. It omitted steps, reapplications and the commits of jobs.

**Fix.** The [footprint](../design/footprint.md) selects the entries. A part is listed once, for an unproven prepare or commit. The commit's keys come from the log or the stored intent.

**Test.** `TestUnprovenWritesIncludeEveryKindOfWrite`.

**Cost.** None. The commit of a job is listed without its keys.

**Regression of the fix.** A model-run independent test found 6 of 12 to 21 listed transfers present after the import, although the report called them not imported. Their prepares were retained, so the protocol found all votes and committed them. The import cannot know that outcome, so such a part now has `undecided`, and the summary counts it separately (`TestSummaryCountsUndecidedPartsSeparately`).
