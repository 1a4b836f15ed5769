# A switchover gives a dead learner a vote (open)

**Found by** a model-run independent check of the delay in `runStalledSwitchoverAfter`, in the simulation.

**How it showed.** Both replicas of a shard in the new site stopped as the moves began. The shard was unavailable until they returned, although both copies in the old site were intact.

**Cause.** The leader gets the exchanged layout before it detects the failure, and promotes the learner. Half of the voters are then dead.

**Open.** No fix was tried. The leader could require an answer of the learner that is later than the layout, which would narrow the window.

**Test.** `TestKnownIssueSwitchoverGivesDeadLearnerVote`.
