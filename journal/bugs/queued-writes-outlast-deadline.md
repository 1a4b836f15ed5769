# Overload gave unknown outcomes

- **Found by** one of three runs of [the `overload` scenario](../design/overload.md) with 60 nodes: 3,840 unknown outcomes and 12 false suspicions.
- **Reproduction.** Three runs with 12 nodes, at load averages of 81 to 101, had 0, 55,790 and 0 unknown outcomes. None had a false suspicion, so those remain unexplained.
- **Cause.** In that run the throughput of every node fell from 10,000 to about 300 writes/s, probably with the shared disk. A write in front of the loop stayed there until it started, however late, so its client's deadline passed first.
- **Fix.** A write that has waited there for half of `max_write_stall` is refused as `overloaded`, which is `not-applied`.
- **Test.** daemon: `TestQueuedWritesExpireWhenThroughputFalls`.
- **Real processes.** Six nodes with values of 100 KB at twice the link's capacity, one run each. With the link narrowed to a quarter, unknown outcomes fell from 452 to 0.
  With a cut of 3 s they fell from 554 to 47: a write that starts in time can still end after its deadline. At 90% of the capacity that cut refused nothing.
- **Cost.** A refused write might still have succeeded. Each iteration takes the queue's mutex once more.
- **Elsewhere.** Reads wait in the same way, but have no outcome.
