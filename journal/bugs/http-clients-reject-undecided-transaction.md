# Python and Java rejected a transaction that had no condition

**Found by** a model-run independent test.

**How it showed.** A promotion ended during the last attempt of a commit. 20 of 20 plain puts raised `RejectedError`, and a second commit of the same objects applied them.

**Cause.** The transaction took the new recovery token for a further attempt, the retry timeout had passed, and the error's class came from the code `recovery_token_changed` alone.

**Fix.** An error is a rejection only if the transaction has pinned its token, as each final result does. Otherwise it is an ordinary error, which says that nothing was applied.

**Test.** "a new token in the last attempt is no rejection" in `clients/test/cases.json`, for both clients, alone and in a batch.
