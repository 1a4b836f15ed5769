# Multi-tag transactions ignored the order of conditions and the recovery token

**Found by** a model-labelled review of the code against its design. No random test sends a token with a multi-tag transaction, or checks which failure a rejection names.

| Symptom | Cause | Fix |
|---|---|---|
| A booked payment that was repeated after its request ID had expired failed as `out_of_bounds` | A prepare applied the escrow rule before the conditions | It checks the conditions first, and waits for a locked one |
| After a promotion, a retry with an outdated token was executed | It joined the inherited attempt, whose abort began another attempt for it | Such a retry is refused until the attempt ends |
| A transaction wrote to a shard after `dr recover`, although its token preceded that | Only the home checked the token, once. It then repeated the prepare until the shard was back | Each prepare carries the token, and its receiver checks it |
| The retries of a blocked transaction used memory and the node's limits without a bound | An expired call ended only with its request, which each retry extends | Only the first expired call stays |
| The log of a shard that could not commit grew without a bound | Only requests of clients were refused after `max_write_stall`. Other homes kept sending steps | Steps are refused too |
| A counter with a `ttl` never expired under continuous multi-tag additions | Expiry skipped a key with an intent, and a hot key always has one | The removal queues like an exclusive request, for up to 100 ms in each pass |

**Tests.** sim: `TestConditionPrecedesBoundOfSameTag`, `TestBoundWaitsForLockedConditionOfSameTag`, `TestOutdatedTokenDoesNotRepeatInheritedAttempt`,
`TestRecoveredParticipantRefusesOutdatedToken`, `TestBlockedParticipantStopsAppendingSteps`, `TestExpiryOvertakesStreamOfAdditions`. txcoordinator: `TestBlockedAttemptKeepsOnlyFirstExpiredCall`.

**Cost.** One byte in each step between nodes, and one more lookup in the table of locks for each condition.
