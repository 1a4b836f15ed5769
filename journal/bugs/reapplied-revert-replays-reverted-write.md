# The retry of a reverted write replayed its success after `apply`

- **Found by** an independent model-run review, and confirmed in the simulator.
- **Symptom.** A client put a key and deleted it, and a dropped revert covered both. After `apply`, the retry of the put replayed its success, although a reverted write must execute again.
- **Cause.** The shard derived its rewind from the keys that the revert had written. A key without a net change is not among them.
- **Fix.** The exported end has the revert's prefix and first epoch. Unless the shard has retained the start, it stores an inexact rewind from that epoch to the version of the end.
- **Elsewhere.** A restore caches the scope of request IDs by epoch, and ignored that such a rewind ends at a version. It could thus give a write the scope of one on the other side of that version. The cache now distinguishes them.
- **Open.** The retry fails with `partly_reverted` instead of executing (`TestKnownIssueReappliedRevertRefusesEarlierRetries`). Reapplied request IDs get new epochs, which the undo of a promotion needs, and a merged export has no epochs, so the original range cannot select them.
- **Test.** sim: `TestReappliedRevertCoversWriteWithoutNetEffect`, `TestReappliedEndOfRevertSurvivesSecondPromotion`. backup: `TestCachedScopesEqualComputedScopes`.
- **Cost.** That refusal also meets the retries of dropped writes under the prefix that the revert did not cover, if they precede its end.
