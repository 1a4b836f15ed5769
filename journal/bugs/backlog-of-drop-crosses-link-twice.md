# The backlog of a short drop crossed the link several times

**Found by** a model-run independent test.

**How it showed.** With writes at 55 to 72% of the link, one drop of 3 s started async in 11 of 12 runs, and failed writes in the other. All shards swapped their secondary voters.

**Cause.** The leader took a queue for a loss, in five places.

1. A retry sent a learner's entries directly while their relay request was queued on the voter's connection.
2. A retry repeated a voter's probe with up to 4 KiB of entries. With thousands of shards, that is the whole backlog in each retry interval.
3. A checkpoint sent the learner all unacknowledged entries, and not only those that it removed from memory.
4. The route ended during the drop, so a learner that returned before its voter got the backlog directly.
5. The voter's data probe waited behind the backlog and the learner's did not, so the voter counted as degraded. Each swap repeated the backlog.

**Fix.** `raft.Host.HasBacklog` tells a queue from a loss: it holds while no recent probe on that connection has been answered, and no retry then repeats entries.
A checkpoint copies only the entries that it removes. The route outlasts an unreachable voter until its learner is steady, which a swap requires anyway, and the voter's probe also serves the learner.
A voter's acknowledgment counts as a response on the data path. That [did not work](drop-of-busy-link-refuses-writes-or-starts-async.md) at first.

**A regression.** At first every acknowledgment counted. A model-run test found that those of a learner, whose entries come through the relay, hid a blocked path and doubled its stall. `TestRelayedAcknowledgmentsHideNoBlockedPath` shows that.

**Test.** `TestBacklogOnBusyLinkCrossesOnce` measures the bytes on the link for each written byte from the end of the drop on: 1.01 to 1.07. An earlier form of it gave 1.18 to 5.8 without the fix.
The case that showed the bug, 4,000 writes/s on 100 Mbit/s, kept sync without a failed write in 3 of 3 runs, with stalls of 5.3 to 5.5 s.

**Cost.** While the relay's connection has a backlog, a learner that has lost a forwarded message waits for its end. No format changes.

**Not measured** then: links of 1 Gbit/s or more, and many drops at random phases.
