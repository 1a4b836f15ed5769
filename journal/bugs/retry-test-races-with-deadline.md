# A test of retries raced with its deadline

**Found by** a model-run `go test -race ./client` on a loaded machine.

**Symptom.** `TestBlockedShardIsRetried` once got `timeout` instead of `secondary_unavailable`.

**Cause.** The test was wrong. The client retries a blocked shard until the deadline. If the process is delayed during the last retry, that retry is unanswered at the deadline, and only
`timeout` with an unknown outcome is true.

**Fix.** The test runs on a simulated clock with in-memory connections, with the same assertions.

**Elsewhere.** `TestAppendedAttemptMakesLaterFailureUnknown` had the same race, and moved likewise. So did one code in `TestClientFollowsPromotion`, which `TestOldGenerationCannotAcknowledge` checks.

**Test.** `TestUnansweredRetryOfBlockedShardIsUnknown` produces the observed result deterministically. With the process paused for 60 ms at a time, the old test failed in 1 of 15 runs, and the new one in none.

**Cost.** None.
