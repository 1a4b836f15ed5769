# A link drop of 3 s failed writes and gets of a hot key

- **Found by** a model-run independent test of [the queues of keys](../design/lock-waits.md), before any release.
- **How it showed.** One counter had 3,500 single-tag additions/s and 100 transfers/s. After a drop of 2.8 s, 58 to 3,669 additions failed as `overloaded`. So did 7,453 of 8,000 gets/s.
- **Cause.** The requests of the drop all waited behind one intent, and exceeded the fixed limits of 8,192 writes and 16,384 gets, although one commit would serve them all.
- **Fix.** A shard detects the stalls of its log. During one, and for as long again, its keys have higher limits, also on the predicted wait. The low limit of gets applies once they have waited for half of `max_write_stall`.
- **Tests.** `TestLinkDropFailsNoRequestOfHotKey`, `TestLimitsOfKeyAreHigherOnlyAfterStallOfLog`, `TestSlowLogRaisesNoLimit`, `TestReadsOfOneHoldAreBounded`, `TestReadsOfOverdueHoldHaveLowerLimit`, `TestWaitingWritesOfOneKeyAreBounded`.
- **Cost.** A key can have 256 MiB of waiters instead of 64 MiB after a stall, and 65,536 gets instead of 16,384.
