# A new request ID in a lost range is refused

This argument is model-labelled. [It was checked](../design/limits.md).

**Two histories.** In the first, a client debits an account with the ID `a`. In the second, it sends the same debit with the ID `b`. Both IDs fall into one index block.
The entry leaves the log, the block becomes unreadable on every replica, and an operator salvages the shard. Within the deduplication window, that debit arrives with the ID `b`.

| | First history | Second history |
|---|---|---|
| The call is | A new debit | A retry |
| Executing it | Is correct | Debits twice |

**The machines cannot tell them apart.** Only the block and the trimmed entry held the ID. A key's version, the history and the shard's record hold none. The call has the same
bytes in both, because it does not say when its ID was first used. Its recovery token is the same too, as a salvage does not raise it.
The shard must not apply the retry, so it must refuse both.

| Option | Why it only narrows the case |
|---|---|
| Ask the table's filter, which may have survived | It has false positives, and the damage can include it |
| Store every ID twice | It costs every write, and both copies can be lost |
| Raise the recovery token at a salvage | It adds information only for callers that keep the token of an ID's first use. A restarted application retries with a fresh token, and would debit twice |

**What the operator is told.** `twinkv salvage` lists the ranges before the confirmation. A refused write has the code `partly_reverted`. The refusals end 20 minutes after the salvage.

**Test.** `TestLimitSalvageRefusesNewRequestIDs`.
