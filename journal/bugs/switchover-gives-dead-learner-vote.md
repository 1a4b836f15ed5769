# A switchover gives a dead learner a vote

**Found by** a model-run independent check of the delay in `runStalledSwitchoverAfter`, in the simulation.

**How it showed.** Both replicas of a shard in the new site stopped as the moves began. The shard was unavailable until they returned, although both copies in the old site were intact.

**Cause.** The leader gets the exchanged layout before it detects the failure, and promotes the learner. Half of the voters are then dead.

**Fix.** A learner becomes a fourth voter only after its heartbeat has announced the leader's topology version, so its node has run after the exchange of the layouts.
A transfer of the leadership already waited for that announcement.

**What no design avoids.** The leader receives the same messages if both nodes fail just after their last answer. The shard then lacks its majority, as after the switchover, and `dr recover` continues it.

**Cost.** At most one heartbeat interval of 100 ms before a vote moves.

**Test.** `TestSwitchoverGivesDeadLearnerNoVote`. `runStalledSwitchoverAfter` no longer delays the layouts.
