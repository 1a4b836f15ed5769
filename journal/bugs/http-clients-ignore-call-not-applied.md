# Python and Java repeated each rejection while a secondary node was down

**Found by** a model-run independent test.

**How it showed.** A shard changed its leader while one of its secondary nodes was down. Each rejected write was then repeated for the whole retry timeout, and ended with an unknown outcome.

**Cause.** [Such rejections](removed-learner-revives-rejected-write.md) had become `outcome-unknown` in sync too. The clients ignored `call_not_applied`, which says that only an earlier call is in doubt.

**Fix.** The flag decides a transaction that has no earlier attempt of unknown outcome. With a generated request ID, that is a final rejection. With the caller's ID, only the caller knows of earlier uses,
so the error is unknown and has the flag, at once, as in Go. After an attempt of unknown outcome the clients still repeat, and omit the flag. A Python transaction that was copied, pickled or inherited by a fork counts as having the caller's ID. The parent of that fork was [missed](parent-of-forked-worker-accepts-rejection.md).

**Test.** The cases with `call_not_applied` in clients/test/cases.json, for both clients, alone and in a batch. `test_rejection_of_copied_transaction_is_not_final` and `TestPythonClientAcceptsCallNotApplied`.

**Cost.** A program with its own request IDs must read the flag, or commit a second time.
