# A rollback erased the promotion of a third voter at cluster version 2

- **Found by** seed 8098301 and the [fifth review](../runs/fifth-review.md), which is model-labelled.
- **Symptom.** Until `upgrade finalize`, a rolled-back replica helped to elect a log that lacked a committed entry.
- **Cause.** At version 2 a candidate does not name its members, and the replica's own configuration still had the third voter as a learner.
- **Fix.** At version 2, the replica also awaits its log-only learners before it votes for a longer log. Old binaries answer that query.
- **Elsewhere.** The four schedules of [forgotten-voters.md](../design/forgotten-voters.md) need the sender's members, which a binary of version 2 cannot send. From version 3 on all five are covered.
- **Test.** `TestRolledBackVoterWaitsForPromotedThirdVoterAtVersion2`.
- **Cost.** At version 2, a rebooted replica can wait for a log-only learner that is down.
