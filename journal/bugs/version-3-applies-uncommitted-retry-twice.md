# Before `upgrade finalize`, `apply` executes an uncommitted retry twice

- **Found by** an independent model-run test of [the exports of two promotions](version-3-applies-two-exports-twice.md), on real processes.
- **Symptom.** The first export had a put with a request ID, and a delete of its key. The second had the uncommitted retry of the put. After both, in that order, the key existed, and both runs exited with 0.
- **Cause.** `findOverlaps` withholds only conditional transactions of clients, and `checkRequest` takes the reapplied success for that of the same attempt.
- **Fix.** Once the shard has processed any of the earlier export, a client's transaction with a request ID is `earlier_export` too.
- **Elsewhere.** The rule also holds with `upgrade finalize` between the runs.
- **Test.** sim: `TestVersion3UncommittedRetryIsAppliedOnce`.
- **Cost.** After two promotions, the last under cluster version 3, such a shard also lists unconditional writes that are no retries. None of them was acknowledged.
