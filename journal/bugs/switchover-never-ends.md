# A switchover never ended after some node faults

Found by model-run independent tests of operations and of the core. No repair ran during a switchover, so each case also stopped all repairs.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| Two partner nodes of the new primary site are lost | Their shards need a repair in order to move, and the repair waited for the end | Repairs run once every layout is exchanged, also for a [shard that is led elsewhere](leader-outside-layout.md) | `TestSwitchoverRepairsLostPartnerNodes` |
| A node of the new primary site is slow | The end needed every role to match the layout, and a slow node gets no leadership | After 10 s without progress, it suffices that every shard is protected. Otherwise the command names the unprotected shards as its blocker | `TestSwitchoverFinishesWithSlowNode` |
| One of two primary nodes fails in step 1 | That step needed leases on a majority | Half of a node set suffices, because every majority that a promotion reads intersects it | `TestSwitchoverContinuesWithOneOfTwoPrimaryNodes` |
| Most primary nodes fail in step 1, and async is blocked (found while fixing the others) | That step had no timeout | The switchover is canceled after 20 s | `TestSwitchoverIsCanceledWithoutLeases` |

The fixes change no format. If one of two nodes of the old primary site is down, that site cannot be promoted until the node returns, like any such secondary site.

## Still open: a link cut in step 2 or 3

`TestKnownIssueLinkCutDuringSwitchoverFailsWrites` shows it. The controllers and each shard move their majority separately, so a cut can leave them in different sites. The shard then
cannot learn of an async state. Another order only moves that interval: the last message that hands over a majority can be lost, and its sender cannot know whether it was.
Taking the majority back without an answer would break I1. The operator can restore the link, or fence one site and promote the other.

A simulation of one shard cut the link every 6 ms after the change of the primary site:

| Cut after | State | Writes | What a fix would break |
|---|---|---|---|
| 0 to 6 ms | Both majorities are in the old site | Continue | |
| 12 to 60 ms | The controllers are handing over, and neither site has their majority | Fail | I1 for the controllers, or I2 without an async state |
| 66 to 168 ms | The controllers have moved, and the shard has not | Fail | I5 and I6: the old site would start a state without the controllers |
| 174 to 228 ms | The shard is handing over | Fail | I1 |
| 234 ms and later | Both majorities are in the new site | Continue | |

Every order has the second row, which stops all shards. The third row lasts as long as the batches do, and moving the controllers after half of them would only halve its shards.
That was not built. `TestEitherSiteContinuesAfterLinkCutDuringSwitchover` shows the way out at each of these stages, for either site, without a lost write.
