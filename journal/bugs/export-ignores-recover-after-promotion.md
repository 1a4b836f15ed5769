# An export ignored a forced recovery after the promotion

**Found by** a model-run independent test of the operator's tools.

**How it showed.** The node whose logs a promotion had chosen died before its partner had caught up, and `dr recover` continued from that partner. `dr reconcile` omitted 18 of 60 sync transfers,
and `apply` put later debits on top of the gap. Both exited with 0.

**Cause.** The export started after the log in the plan. The promotion's record learned of another log only for a shard that had been unavailable.

**Fix.** The controllers record every log of the fenced generation from which a shard continues, and it replaces the plan's choice and removal. The report is amended, and no longer consistent.
An export names the end of such a log, so `apply` lists an earlier file as `export_outdated`.

**Elsewhere.** `dr import` had the same gap, and shares the fix. A recovery from a log of the new generation takes the position of `apply` back together with its writes, so a rerun restores them.
The check needs the plan, so it is absent once every promoted disk is replaced.

**Test.** `TestExportFollowsForcedRecoveryAfterPromotion`.

**Cost.** The amendment names every state of the fenced generation, in all shards; `retained_versions` stay exact.
