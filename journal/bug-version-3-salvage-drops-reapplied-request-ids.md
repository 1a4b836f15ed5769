# A salvage under cluster version 3 drops the request IDs of a recent `apply`

- **Found by** an independent model-run test of retries, on real processes.
- **Trigger.** Before `upgrade finalize`, `dr reconcile apply` puts an `add` back into a shard without another write in 20 minutes. The block of its request ID is damaged on all
  four replicas, the operator confirms a salvage, and the client retries.
- **Symptom.** The salvage was accepted at once, and the retry left a counter at 200 instead of 100, in 2 of 2 runs. After one client write to the shard, the salvage was refused.
  Under cluster version 4, the retry failed with `partly_reverted`.
- **Cause.** `Survey.ComputeLostRequestsEnd` takes `clock.lastTime` as the time of the newest ID. A reapplication stores IDs, but returns before `advanceClock`.
- **Elsewhere.** From reading only: the `Imports` command of a restore does the same, and `dr import` uses the same function for its refusal.
- **Status.** Open, and no fix was attempted. Replicas with earlier binaries must compute the same `lastTime`, so a fix belongs in the survey.
- **Test.** `TestKnownIssueVersion3SalvageDropsReappliedRequestIDs`.
