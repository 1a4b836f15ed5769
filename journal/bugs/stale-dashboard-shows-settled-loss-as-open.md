# The dashboard showed a settled loss as open while the status was stale

- **Found by** a model-run independent test.
- **Symptom.** The verdict of a promotion turned red again whenever no controller leader answered.
- **Cause.** A stale status has the verdict but no `missing_writes`, and the page took that for an open loss.
- **Fix.** The panel then has the color of unknown values, and says that it cannot tell.
- **Test.** `TestDashboardShowsLossAsUnknownWhileStatusIsStale`.
- **Cost.** An open loss is not red while the status is stale either.
