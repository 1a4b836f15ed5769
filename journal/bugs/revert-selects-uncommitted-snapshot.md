# After a promotion, a time could select a skipped snapshot

**Found by** a review of the catalog's commit rule (model-labelled).

**How it showed.** In a unit test only: the search of a `revert` to before a promotion returned a record that a later coordinator had skipped, unlike `as_of` before that promotion.

**Cause.** `FindInPreviousGeneration` ignored the list of uncommitted records.

**Fix.** It returns the newest committed predecessor, as the search in the current generation does.

**Elsewhere.** The other searches by time only compute lower bounds, for the retention of history and for an export.

**Test.** `TestNoTimeSelectsUncommittedRecordOfPreviousGeneration`.

**Cost.** None.
