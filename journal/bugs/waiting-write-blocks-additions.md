# One waiting write stopped all additions to its key

- **Found by** a model-run independent test of dc4230ee.
- **How it showed.** A shard without a majority left an addition undecided. Beside two clients with single-tag additions, transfers between healthy shards fell from 20,207 in 20 s to under 20.
- **Cause.** Every younger prepare queued behind an exclusive or uncertain waiter until its deadline, although its holder could not end. That also blocked the waiter's other keys. An uncertain addition was never evaluated again beside such a holder.
- **Fix.** The waiters of a stalled key delay no younger request, and an uncertain one is repeated at doubling intervals. See the [design](../design/lock-waits.md).
- **Tests.** `TestWaitingWriteBlocksNoAdditionsWithinBounds`, `TestWaiterForUndecidedKeyBlocksNoneOfItsOtherKeys`, `TestUncertainDebitProceedsOnceItMeetsBoundEitherWay`, `TestRandomStalledIntents`.
