# What a learner answers to a pre-vote

A rebooted voter elects only a log that is as long as those of the voters that answer it. With an old configuration it also asks a demoted
voter. If that learner had the longest log, no candidate could satisfy the voter, and the shard stayed without a leader.

A replica that cannot campaign now rejects a pre-vote with its last committed entry. A lagging commit index hides nothing: a demoted voter
can campaign, and reports its whole log, until it knows that its demotion has committed. `TestRebootedVoterIgnoresUncommittedEntriesOfLearner`
is the regression test.

A rolled-back follower that had lost a whole swap won an election with the old voter, and lost a write. It therefore also asks the other site's
learner (`TestRolledBackFollowerWaitsForPromotedLearner`). Two more scripts, in `test/sim/learner_holder_test.go`, each elected a leader without a committed entry.

## A learner that does not answer

An unreachable learner was excused by its witness. But followers acknowledge only to the leader, so that witness says nothing about what the two have
committed together. Nor does a detachment between them.

| Option | Judgment |
|---|---|
| Always wait for the learner | One dead secondary node would stop its shards after a power loss of the primary site with one machine missing |
| Excuse a learner that the follower's own configuration suspends | The rollback may have lost the end of the suspension |
| The other site's voter says that it alone represents its site | Chosen. It must acknowledge the end of a suspension, so it knows. One flag in the vote messages |

A follower that has lost the addition, the copy and the promotion of a new member did not ask it; see [forgotten voters](forgotten-voters.md).

## A learner that lacks its promotion

A leader counted a learner for the two-site rule as soon as it had appended the promotion. The learner's earlier acknowledgment then committed a write that
its pre-vote answer omitted. The leader now waits until the learner holds that entry, which adds one round trip and one sync to the stall of a swap.
Reporting a learner's whole log would bring back the deadlock above.
