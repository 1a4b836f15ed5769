# Unfinished work

The README lists the open bugs. These are the unfinished parts and the leads without a test.

| Part | State |
|---|---|
| Jobs | Rewinds, superseded ranges and tombstones are still stored among the request IDs. A large shard refuses requests while it installs a change |
| Random recoveries | Four [sweeps](transaction-checks.md#sweeps) of 3,000 seeds had 11, 8, 4 and 2 failures. Those ran before cluster version 6. One failure was a gap of the model, as were two of the feed's random tests. The model resolves only conflicts across tags |
| Catch-up | It missed the factor of 2 in two of three runs at half of the peak, and near the peak and with 8,000 shards when those were last measured. Async leaves a one-core node 7% of its processor, and removing the garbage collections does not help: [profiles and next steps](isolation.md#fourth-series-without-garbage-collections). The stall at a drop has not been measured on 60 nodes since the [relay](relay.md) |
| `apply` | It [misses the target](apply-speed.md) of 50,000 transactions/s at 20,000 shards. Overlapping its send windows is untried, and transactions across shards are not tuned |
| Transfers | The leaders' event loops limit them, because the coordinator and the participant run serially. The second pass of `dr audit` has all parts of the unbalanced epochs in memory |
| Slow machines | In both national runs, a node that had lost half of its cores to its host refused writes. Such a node now [hands its roles over](throttled-nodes.md#steal-time) |
| Repair | It ran at about 55 shards/s with empty shards. `countCurrentReplicas` may subtract a temporary replica that is catching up twice |
| Layout | `partition.Partition` still has about 200 methods, and its `replica` about 225: peers, outboxes, apply, reads, the archive limit and membership steps. `kv.Store` still names four flags after versions. See [layout.md](layout.md) |
| Request IDs | One run of the promise check flagged two `request-id-applies-once` cases, which were read as errors of the checker but not confirmed |
| Tests that depend on the random stream | `TestBusyHostChangesNoRole` fails in 2 of 50 seeds; see [Throttled nodes](throttled-nodes.md#the-signal) and `TestKnownIssuePausesOfBusyHostMoveLeaders`. `TestSwitchoverWithoutMajorityInNewSitePermitsPromotion` and `TestPlannedStopOfAllNodesAddsNoThirdVoter` each failed on one commit, and in none of 60 seeds since |
| No leader after a promotion | `TestConsistentPromotionAfterBothSitesRequests` failed once on a2eb0add, and passed in 42 further runs. A scan got `not_leader` for 9 s after `dr promote --consistent`. west-2 and west-4 had declared themselves slow 0.5 s before it, and west-4 activated 16 ms after the others, which suspected it meanwhile. 800 simulations with slow disks and a late activation did not repeat it, nor did 40 real runs with both nodes forced to be slow, or 52 at a load average of 50 to 140 on 32 cores |
| Unexplained failures under load | `TestProxyCallsSucceedWhileNodeHangs` failed once. So did `TestPausedProxyAppliesNoRejectedWriteAfterPromotion`, at a load average of 300 and after its promotion had begun; the assertion was not recorded, and 261 repetitions passed. `TestAccessLogCountsEveryInterface` once counted each request of the CLI twice, in a cluster that was 1 s old. That fits a redirection, which was not confirmed; the test now waits for settled shards, with the same assertions |
| A link process that did not listen | In one CI run on 7ebb1220, the link emulator of release 3 ran for 2 minutes without accepting a connection, before any server of `TestCopiedDisksRefuseLaterToken` had started. 25,719 starts of that binary under load did not repeat it, and its start has no blocking call. The error now includes the last dial error and the log |
| The manual | The figures under "Measured on an earlier release" in performance.md have not been repeated since cluster version 3 |
| Weaker tests | `ForgetUnusedState` ignores a surviving controller that alone knows the later state. `ErrPartsMerged` exempts a shard from the checks of an export in the random promotions, and its transfers in the random recoveries. On real processes, only an `apply` checks the export of removed writes. A fifth of the random promotions are plain, instead of two fifths |
| A lost shard blocks other shards | A new home leader cannot tell whether its predecessor has answered, so the early answer makes this inherent. Aborting an attempt once a shard has had no leader for about 2 s would only shorten the exposure from 10 s. A shorter limit would abort attempts at every failover |
| A dropped repair of a retried transaction | On d982db42, a model-run test on real processes left 3 of 300 groups of keys with a `possibly_applied` multi-tag transaction. A second promotion had dropped its resolution, which repeated an erased retry. The same seed left none on c12366e1, in one run. Directed simulations of those three groups did not repeat it, and no commit is known to have fixed it |
| Known issues that a test shows only in part | No test shows the false success after [a revert that version 5 has resolved](../bugs/revert-resolved-by-version-5-replays-removed-writes.md). That of the interrupted `dr import` shows the missing annotation, not a reused change ID. That of a server of version 5 removes a flag from today's response, and runs only Python |
