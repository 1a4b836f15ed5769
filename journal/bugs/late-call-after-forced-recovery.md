# A rejected write was applied after a forced recovery

**Found by** an independent model-run test of the clients.

**How it showed.** In async, a debit waited in a paused proxy, and its retry was rejected as `not-applied`. Both primary disks were lost, and `dr recover` dropped the rejection. The proxy resumed 13 s after the rejection, when a rebuilt primary replica led the shard, and the debit was applied. So it was after a restart of the survivors. While a survivor led without a restart, the call was refused.

**Cause.** Only a process that saw the shard's term pass the recovery knew of it. A new or restarted replica refused no call.

**Fix.** Such a replica takes its first sight of the term as the time of the recovery, which gives a lower bound of its age. That would affect a recovered shard after every later restart, so the replica refuses nothing once the first snapshot after the recovery is 10 minutes old.

**Elsewhere.** A restarted node already counts a promotion from its own start. `dr import` raises the term as `dr recover` does. The age of an earlier release's call is known only to within 9 s, so applying the rule to it would fail its writes with short timeouts after each move or restart. It stays with the known issue of late calls.

**Test.** `TestLaterLeaderOfRecoveredShardRefusesEarlierCall`.

**Cost.** For 10 minutes after a forced recovery, or until 10 minutes of snapshots have followed it, a call with a chosen request ID fails as `unavailable` if it, or the previous input of its connection, is older than the leader's replica. No format changes.
