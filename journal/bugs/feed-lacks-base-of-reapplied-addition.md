# The feed has a reapplied addition without the value that it read

- **Found by** a model-labelled test of the clients, in 3 runs of a random feed check on real processes.
- **Trigger.** A promotion drops a single-tag addition to a counter with a `ttl`, and only one of the sites has expired that counter before the addition.
- **Symptom.** The feed had a delete and then `add` 8 with the value 337, or the value 795 and then `add` 5 with the value 5. A consumer that follows `add` ended with another value than the store.
- **Cause.** `apply` stores the exported sum, and no export has an expiry. The simulated consumer checked the sum only for the cause `request`.
- **Fix.** If the stored counter differs from the one that the addition read, the change starts with a put of that value, or with a delete. Only the feed has that write. Below cluster version 6 nothing changes, because the replicas must store the same items.
- **Test.** `TestReappliedAdditionHasBaseOfCounterThatOneSiteExpired`. The consumer of all simulated feeds now checks the sum of every addition.
- **Cost.** While the feed is enabled, one more read for each reapplied single-tag addition.
