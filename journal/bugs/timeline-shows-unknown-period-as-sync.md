# The dashboard showed the period of the dropped writes as sync

- **Found by** a model-run independent test.
- **Symptom.** After a lossy promotion, the timeline was green until the promotion, although the old site had been in async.
- **Cause.** Each mode in `history` lasted until the next recorded change, and the promoted site has no record of a change behind a cut link.
- **Fix.** The status has an element with the mode `unknown`, from the last event of the last recorded state until the promotion. It is omitted only if that state is async, or if neither the nodes nor the amended verdict name a later state.
  The verdict of an earlier generation's promotion is not stored, so its period is unknown unless it was async.
- **Test.** `TestHistoryMarksUnknownModeBeforePromotion`, `TestDashboardAroundPromotion` in Chromium, and the mutation `history-unknown-period`.
- **Cost.** `history` in the status can have the mode `unknown`, with state ID 0. The period starts at the last audit event, which can be long before the failure.
