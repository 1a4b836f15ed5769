# The first commit of a Python or Java client took a token from after a promotion

**Found by** a model-run independent test.

**How it showed.** Behind a cut link, a new client started a commit with the caller's request ID, and repeated its first get of the token.
Another worker got a final rejection for that ID. After a promotion the get succeeded, and the commit was applied.

**Cause.** A commit took the first token that it received, however late.

**Fix.** If that token arrives over 2 s after the start of the commit, and is not of the first generation, the commit sends nothing and fails as `recovery_token_changed`.
Callers already handle that code after a promotion. A generated request ID and the caller's own token are not affected.

**Still open.** A client without a token cannot know when a recovery happened. It misses one within the 2 s, and a forced recovery in the first generation, which the cluster's offset hides in the token.
An exact fix needs the age of the token from the server.

| Rejected option | Reason |
|---|---|
| Fail after any failed get | One stopped endpoint would fail the first commit of each new client, and a slow get that succeeds would be missed |
| Fail in the first generation too | A hung endpoint or a slow start would fail that commit on a cluster that has never had a recovery |

**Test.** `test_late_first_token_fails_commit_with_shared_request_id` in clients/test/test_retries.py, and `TestKnownIssuePythonCommitTakesFirstTokenAfterRecovery`.

**Cost.** On a cluster that has been promoted, a new client's first commit with the caller's request ID fails once if its get takes over 2 s.
An independent test saw that in 12 of 12 cases with a hung first endpoint. A process that commits only once then fails at every start.
