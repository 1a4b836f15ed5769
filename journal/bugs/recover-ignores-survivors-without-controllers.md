# `dr recover` ignored survivors that missed the retirement

**Found by** a model-run independent test on real processes.

**How it showed.** A partition separated most storage nodes from the controllers, but the operator reached all except two of them. `dr recover` retired those two without `--confirm-powered-off`.
One of them then acknowledged 18 of 32 puts, which were lost.

**Cause.** The check of the leases counted only dead nodes. The survivors without a controller never learned of the retirement, and completed the lease quorum of the retired nodes.

**Fix.** A node reports whether it lacks a controller leader, and the check counts those that do, before any change. A survivor can lose the controllers after that check.
So the 7.5 s start only when too few survivors lack the retirement in their control copies. If that takes over 10 s, the command fails and forces no shard.

**Cost.** The command also refuses during an election of the controllers, unless the dead nodes are known to be stopped. It can be repeated.

**Test.** `TestRecoveryCountsSurvivorsWithoutControllers`.
