# A rollback that erased another node's skip

**Found by** a model-run independent test of the journal's assumptions, as a suspicion. Two simulations confirmed it.

**Symptom.** Voter A reaches only B. B reboots, skips terms and epochs, and is elected. B then fails, and A's disk is rolled back. A was elected in the same term as B, or led with an epoch below a published snapshot.

**Cause.** A skipped by the same gap as B, from the same start. It thus landed just below what it had forgotten.

**Fix.**

- The controllers reserve an epoch with the admission of each unverified disk, one gap above all earlier reservations.
- Terms belong to shards, so the controllers cannot reserve them. But B's election needed the answer of the other site, which thereby learned B's term, and A needs that answer too. Until it votes, A
  skips again for each member whose first message has a later term than the start of its last skip.

**Tests.** `TestRolledBackVoterSkipsBeyondForgottenEpochSkip`, `TestRolledBackVoterSkipsBeyondForgottenTermSkip`.

**Cost.** After a reboot with a member's witness missing, a replica can skip once for each member instead of once. Earlier binaries ignore the reservation. A node with a verified disk gets none, so its rare
skip for a created voter keeps the plain gap.

## The other suspected rollbacks

These judgments come from reading, and are model-labelled. Each case has no witness left.

| Rollback | Judgment |
|---|---|
| Past a replica that existed for under 2 s | Every other member of the shard is a witness, so the verdict is false only if the primary site is lost too, and the other secondary member never heard the node. The survivors then look the same as with a new member that has received nothing, which must give `no-data-loss` |
| Beyond 33 outages | The report counts every later state as possibly missing, so it stays true. Only the generation tells the reused state IDs apart, and no survivor knows a bound |
| Of a controller whose leader is down | No reachable process has seen the change, so this looks the same as a power loss after which one controller does not boot. Waiting for it would stop the cluster for a single fault |
