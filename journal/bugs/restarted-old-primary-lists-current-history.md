# A restarted old primary listed its outdated history without a warning

- **Found by** a model-run independent test.
- **Symptom.** After a promotion behind a cut link, `history` at the restarted old site listed neither the promotion nor a warning.
- **Cause.** [Only the status](restarted-old-primary-reports-current-status.md) was stale while a promotion was not ruled out.
- **Fix.** `Leader.IsStale` decides that for the status, the history and the shard list, which had the same fault. The warning names the possible promotion.
- **Test.** `TestRestartedSiteMarksItsStatusStale`, and the mutation `history-cold-start-stale`.
- **Cost.** None.
