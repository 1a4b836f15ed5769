# A rerun of `apply` reports a conflict after all were resolved

- **Found by** the seeds 9300002 and 9300015 of `TestRandomResolutionsAroundRetries`, both with a second promotion. They also fail without aa10aea5.
- **How it showed.** The work list was empty, the values were those of the old site, and every retry replayed. A further `apply` of the first export then reported one `earlier_conflict`.
- **Cause.** Unknown. No fix was tried.
- **Test.** `TestKnownIssueRerunReportsResolvedConflict` replays the second seed, and needs a directed schedule.
