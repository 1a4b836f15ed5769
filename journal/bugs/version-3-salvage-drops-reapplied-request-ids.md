# A salvage under cluster version 3 drops the request IDs of a recent `apply`

- **Found by** an independent model-run test of retries, on real processes.
- **Trigger.** Before `upgrade finalize`, `dr reconcile apply` puts an `add` back into a shard without another write in 20 minutes. The block of its request ID is damaged on all
  four replicas, the operator confirms a salvage, and the client retries.
- **Symptom.** The salvage was accepted at once, and the retry left a counter at 200 instead of 100, in 2 of 2 runs. After one client write to the shard, the salvage was refused.
  Under cluster version 4, the retry failed with `partly_reverted`.
- **Cause.** `Survey.ComputeLostRequestsEnd` takes `clock.lastTime` as the time of the newest ID. A reapplication stores IDs, but returns before `advanceClock`.
- **Fix.** Replicas with earlier binaries must compute the same `lastTime`, so the time comes from the audit log. The refusal also lasts for 20 minutes after the last start or
  end of an `apply`, a `restore` or a `revert`, and after the last promotion, which can drop those events. A killed command has no end, but the first calls of its IDs precede its start.
- **Rejected.** The snapshot catalog has no time for a command after which snapshots stopped. A local record of the time would miss the commands that earlier binaries applied.
- **Elsewhere.** The `Imports` command of a restore did the same, and `dr import` has the same refusal. The fix covers both.
- **Test.** recovery: `TestVersion3KeepsRecentlyImportedRequestIDs`, through the command line. It replaces the known issue's test, whose store had no audit log.
- **Cost.** Below cluster version 4, a shard that loses request IDs also waits after such a command that did not change it.
