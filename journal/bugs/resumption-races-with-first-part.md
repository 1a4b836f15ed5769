# `dr resume-writes` at the start of a large transaction could leave a part of it

- **Found by** a model-labelled review of the fix for a resumption during `apply`. It was reproduced in the simulator.
- **Symptom.** The check of `dr resume-writes` preceded the first part, and its new setting followed it. `apply` was then interrupted, and after 30 s a client wrote a key of a later part.
  The rerun listed `partly_applied`, although nobody had confirmed a loss.
- **Cause.** Only the leader's memory refused clients between two parts, and only for 30 s.
- **Fix.** The shard itself executes no client command between two parts. Only the last part, `dr resume-writes --confirm-data-loss` or another promotion ends that.
  A write that reaches the log meanwhile has an unknown outcome, because a refusal would claim that it was never appended. The leader then refuses further ones for a second.
- **Elsewhere.** A resumption through the admin API had no check at all, and now leaves such a shard held too. `dr resume-writes` names that shard even if the setting is already off.
- **Cost.** After such a race, the shard takes no writes until `apply` runs again. `dr resume-writes` always needs a leader for each shard of a promoted cluster, or the confirmation, with which it waits up to 30 s for them after resuming.
- **Open before `upgrade finalize`.** The rule changes how a client's entry is applied, so until then only the leader's 30 s protect the transaction: `TestKnownIssueVersion3ShardServesClientsBetweenParts`.
- **Test.** `TestRacingResumptionLeavesNoPartOfTransaction`, `TestShardRefusesClientsUntilLastPart` and `TestResumeWritesRefusesPartOfTransaction`.
