# Before `upgrade finalize`, `apply` executes an uncommitted retry twice

- **Found by** an independent model-run test of [the exports of two promotions](bug-version-3-applies-two-exports-twice.md), on real processes.
- **Symptom.** The first export had a put with a request ID, and a delete of its key. The second had the uncommitted retry of the put. After both, in that order, the key existed, and both runs exited with 0.
- **Cause.** `findOverlaps` withholds only conditional transactions of clients, and `checkRequest` takes the reapplied success for that of the same attempt.
- **Open.** No fix was tried. The command could also withhold an unconditional transaction with a request ID.
- **Test.** sim: `TestKnownIssueVersion3UncommittedRetryIsAppliedTwice`.
