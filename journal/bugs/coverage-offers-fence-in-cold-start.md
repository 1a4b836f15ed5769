# `dr coverage` offered to fence the only site with data

- **Found by** an independent model-run test on real processes.
- **Symptom.** The primary site restarted without the secondary site. `dr coverage` counted 4 of 4 shards there and 0 of 4 in the secondary site, and printed `dr fence` as the next command.
- **Cause.** It offered the fence for every stale status, which [a restarted primary site has too](restarted-old-primary-reports-current-status.md).
- **Fix.** If the site to be promoted has no replica, the next command is `twinkv status`, which has the advice for a cold start.
- **Elsewhere.** `dr fence` refuses uncovered shards without `--confirm-data-loss`. `dr promote` names the fence only in its refusal.
- **Test.** `TestCoverageOffersFenceOnlyIfTargetHasReplica`.
- **Cost.** None.
