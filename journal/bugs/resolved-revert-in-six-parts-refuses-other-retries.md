# A resolved revert of few keys makes the retries of other keys `partly_reverted`

- **Found by** a sweep of `TestRandomRetriesAroundDroppedReverts`, in 1 of 50 new seeds.
- **Symptom.** After a second promotion had dropped the resolution of a revert and `apply` had put it back, the retry of an intact transfer failed with `partly_reverted`.
- **Cause.** The second promotion was incidental: its export gave the job a sixth part. A shard listed the replaced keys of five parts, which should have meant 10,000 keys, and let the sixth stand for the whole prefix.
  But a part also ends at 1 MiB, or at the 600 bytes of that test, so a revert of six large values had the same effect.
- **Fix.** A job of at most 10,000 keys gets a list for each of 32 parts.
- **Left.** A backup compares each request ID with each pair of lists, so their number stays bounded. The manual has both limits.
- **Test.** `TestResolvedRevertOfFewKeysInManyPartsKeepsOtherWrites`. The seed passes with this change alone.
