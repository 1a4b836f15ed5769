# A change of leader failed both-sites requests outside sync

**Found by** a model-run independent test of the core.

**Symptom.** In maintenance with a healthy link, a rolling restart failed 16 to 30 of 19,000 requests with `secondary_unavailable`. At a long cut,
requests that waited for the floor ended as `timeout` instead.

**Cause.** A new leader has not heard from the secondary voter, and a restarted node has no samples of the floor's lag. Both counted as a secondary
site that is behind. The wait for the floor did not look at that lag.

**Fix.** The refusal is final only once the node has seen the floor behind for 3 s. Before that the client retries. A response that waits for such a
floor ends 0.5 s before its deadline: a read with the refusal, and a write with a code whose retry gets the refusal and keeps the unknown outcome.

A first attempt ended those waits after 3 s. It failed requests that succeed when the floor resumes.

**The same mistake elsewhere.** The replacement of a failed secondary voter passes the same check, and is covered.

**Tests.** sim: `TestNewLeaderOutsideSyncBlamesNoSecondarySite`, `TestStaleFloorRefusesBeforeAppendAndFailuresPreventNoPromotion`.

**Cost.** If the link fails outside sync, the first refusals take up to 3 s.
