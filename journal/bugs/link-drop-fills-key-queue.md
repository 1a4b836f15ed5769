# A link drop of 3 s failed writes and gets of a hot key

- **Found by** a model-run independent test of [the queues of keys](../design/lock-waits.md), before any release.
- **How it showed.** One counter had 3,500 single-tag additions/s and 100 transfers/s. After a drop of 2.8 s, 58 to 3,669 additions failed as `overloaded`. So did 7,453 of 8,000 gets/s.
- **Cause.** The requests of the drop all waited behind one intent, and exceeded the fixed limits of 8,192 writes and 16,384 gets, although one commit would serve them all.
- **Fix.** Those limits apply only once a waiter has waited for half of `max_write_stall`. Until then a key may use half of its node's hard limits.
- **Tests.** `TestLinkDropFailsNoRequestOfHotKey`, `TestWritesOfOneKeyAreBoundedBeforeAnyIsOverdue`, `TestReadsOfOneHoldAreBounded`, `TestReadsOfOverdueHoldHaveLowerLimit`, `TestWaitingWritesOfOneKeyAreBounded`.
- **Cost.** An undecided key collects the requests of 5 s before it refuses any, up to 256 MiB instead of 64 MiB.
