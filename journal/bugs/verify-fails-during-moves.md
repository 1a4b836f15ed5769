# `verify` fails while replicas move

- **Found by** `TestPrimaryLossWithUnavailableShards`, which failed in a few runs on a busy machine.
- **Symptom.** Directly after `dr rejoin`, `verify` exited with 1 for an `incomplete` shard of a healthy cluster. All checksums agreed.
- **Cause.** Rebalancing starts just after sync. From reading: a replica that joins or leaves can miss the compared entry, which used up the three attempts.
- **Fix.** The count restarts when the members change, for up to 12 attempts. That test also waits for the moves.
- **Elsewhere.** The runbook's failback has the same sequence.
- **Test.** verify: `TestChangedMembersRestartAttemptCount` checks the count. The failure is too rare for runs on real processes to prove the fix.
- **Cost.** A shard that moves while a member is down takes longer to report.
