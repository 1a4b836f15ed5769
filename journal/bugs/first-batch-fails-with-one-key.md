# One key failed the whole first batch of a Python or Java client

**Found by** a model-run independent test.

**How it showed.** 11 valid operations got the `limit_exceeded` of another one.

**Cause.** A new client gets its recovery token with a get of the first transaction's key, and gave that error to every operation.

**Fix.** A refusal finishes only that transaction, and the next key is tried. After a retryable failure the keys are taken in a random order, so an unavailable shard only delays the batch.

**Test.** `test_first_key_fails_no_other_operation` in `clients/test/test_retries.py`, for both clients.

**Cost.** None.
