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

Simulations confirmed all three, although a model-labelled reading had dismissed them:
[an erased replica](erased-replica-outside-layout.md), [over 33 forgotten outages](old-disks-reuse-state-ids.md) and [a controller whose leader is down](controller-forgets-async-state.md).
