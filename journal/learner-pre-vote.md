# What a learner answers to a pre-vote

A rebooted voter elects only a log that is as long as those of the voters that answer it. With an old configuration it also asks a demoted
voter. If that learner had the longest log, no candidate could satisfy the voter, and the shard stayed without a leader.

A replica that cannot campaign now rejects a pre-vote with its last committed entry. A lagging commit index hides nothing: a demoted voter
can campaign, and reports its whole log, until it knows that its demotion has committed. `TestRebootedVoterIgnoresUncommittedEntriesOfLearner`
is the regression test.

One case has no test. A leader counts a learner from the moment that it appends its promotion, before the learner has that entry. Joint consensus
then still requires a majority of the old voters, but that majority can lie in one site, which `isCoveredByOtherSite` does not expect.

A rolled-back follower that had lost a whole swap won an election with the old voter, and lost a write. It now also asks each reachable learner
(`TestRolledBackFollowerWaitsForPromotedLearner`). An unreachable learner is still checked only by its witness.
