# The status misled before and after a promotion

**Found by** a model-run independent test of the dashboard.

**How it showed.** After a promotion and the loss of two survivors, the advice named the runbook for a lost primary site, whose dry run repeated "No acknowledged write is lost", and the lagging count fell. Between the fence and the promotion, running survivors showed as unreachable. An unmeasured round trip showed as 0.0 ms.

**Cause.** The advice assumed that the promotion had left each unavailable shard so. Only leaders report lag. Fenced nodes exchange no heartbeats. Zero stood for both a value and its absence.

**Fix.** With a failed node, the advice names the runbook for a lost majority, and a dry run after the promotion says that its verdict covers no later failure. Outside sync, an unavailable shard counts as lagging. A fenced node reports its peers as `unknown`. The CLI and the dashboard show an unmeasured round trip as unknown, and the metric is NaN.

**Elsewhere.** The counts of writes in one site are already unknown while a shard is unavailable. The unprotected and unconfirmed counts are defined for serving shards only.

**Test.** `TestStatusAroundPromotion`, and in Chromium `TestDashboardAroundPromotion` and `TestDashboardShowsUnmeasuredRoundTripAsUnknown`.

**Cost.** None.
