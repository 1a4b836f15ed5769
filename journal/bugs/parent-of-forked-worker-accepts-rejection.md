# The parent of a forked Python worker called a rejection final

**Found by** a model-run independent test of 2ae83076, which introduced it.

**How it showed.** A forked worker committed an inherited `Transaction`, and its attempt reached only a leader and a learner. The parent committed the same object and raised `RejectedError`. A promotion applied the worker's attempt.

**Cause.** The parent still took the generated request ID for its own, so it accepted `call_not_applied`. Only the child compared process IDs.

**Fix.** A process that sends or copies an inherited transaction first changes 8 bytes of shared memory. No transaction from before that change owns its ID any more.

| Rejected option | Reason |
|---|---|
| Count forks with `os.register_at_fork` | A server that forks in C runs no hook, and each unrelated fork would make rejections unknown |
| Generate the ID at the first attempt | Parent and child would then apply one transaction twice |

**Test.** `test_parent_shares_request_id_with_forked_process` in clients/test/test_retries.py. Java cannot fork or copy a transaction.

**Cost.** The other open transactions of those processes lose their ownership too.
