# An account near its bounds collapsed into timeouts

- **Found by** a model-run independent test of [the queues of keys](../design/lock-waits.md), before any release.
- **How it showed.** Of 37,500 transfers at 1,500/s on an account with the bounds 0 and 1,000, 34,850 timed out and none was refused. At 400/s, which the account can serve, one link drop had the same effect until the load ended.
- **Cause.** An uncertain addition has a shared lock, so its key's queue did not count it. Each time the key became free, all waiters were also proposed again, of which about six could succeed. A backlog therefore lowered the capacity.
- **Fix.** An uncertain addition and those behind it count for the limits and the predicted wait. A turn proposes at most twice as many as the last one has served.
- **Tests.** `TestAccountNearItsBoundsShedsOnlyItsOwnExcess`, `TestBacklogOfAccountNearItsBoundsIsProposedFewTimes`.
- **Result.** Real processes on a busy machine, one run each. At 4,000/s for 15 s, 10,524 were decided, the rest refused, and no unrelated put failed. At 400/s, a drop failed none.
