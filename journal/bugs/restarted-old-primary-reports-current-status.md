# A restarted old primary reported its outdated mode as current

- **Found by** an independent model-run test.
- **Symptom.** The primary site was killed, and the secondary was promoted behind a cut link. After its restart the old site answered `/v1/status` with `stale: false`, `mode: sync` and
  state 1, and exported `twinkv_cluster_mode{mode="sync"} 1`, while the cluster was in async state 5. The severity was `critical` and no shard served, but the advice named the runbook for a lost majority.
- **Cause.** Only a known fence made a controller leader's status stale. This leader admitted no node because a promotion was possible, but its status did not reflect that doubt.
- **Fix.** While a promotion is not ruled out and no shard serves, the leader answers with a stale status that keeps the reason and the arbiter's health.
- **Elsewhere.** The metrics and the dashboard use the same document, and `/readyz` already answered 503. `history` and `shard list` were [marked later](restarted-old-primary-lists-current-history.md).
- **Test.** `TestRestartedSiteMarksItsStatusStale`.
- **Cost.** During a cold start without the secondary site, the status has no counts and no state ID, and `TwinkvControllerUnreachable` fires instead of `TwinkvShardsUnavailable`.
