# Requests that waited for one key made idle nodes refuse all others

- **Found by** a model-run independent test of dc4230ee.
- **How it showed.** 1,000 transactions/s had a condition on one key, and 72% of unrelated puts failed as `overloaded`. 500 gets/s of a key with an undecided transaction did the same to 65% of unrelated gets.
- **Cause.** A waiter stayed an accepted request of its node's limiter, which took the waiters for a growing queue.
- **Fix.** A waiting call, write or read leaves the limiter until it continues. Each key bounds its own waiters, and its refusal does not throttle the Go client. See the [design](../design/lock-waits.md).
- **Tests.** `TestOverloadedKeyShedsOnlyItsOwnExcess`, `TestWaitersForUndecidedKeyShedNoOtherRequests`, `TestWaitingWritesOfOneKeyAreBounded`, `TestWaitersForUndecidedKeyFillNoQueueOfTheirOtherKeys`, `TestOnlyOverloadOfWholeNodeThrottles`.
