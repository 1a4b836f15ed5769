# `apply` skipped the second execution of a transfer

- **Found by** `TestRandomRetriesAroundDroppedReverts`, in one of 200 new seeds.
- **How it showed.** The link was cut between the prepares of a transfer and its writes. The old site then reverted it, and a retry executed it again. After `apply` and the resolution of the revert, the transfer was absent, and no conflict was open.
- **Cause.** The promoted site finishes retained intents with versions of its own. That first execution therefore looked like a client's retry of the second.
- **Fix.** When an export confirms a retained intent, the shard records the version that it had in the old site. A later transaction of the same request compares with that.
- **Test.** `TestSecondExecutionOfFinishedTransferReturns`.
