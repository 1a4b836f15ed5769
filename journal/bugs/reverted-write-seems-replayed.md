# A reverted write seems to be replayed after a promotion

## Symptom

After `revert --all-keys` and an immediate promotion, the retry of a reverted write had `Replayed`. An end-to-end test read that as "not executed", in 2 of 55 runs under load.

## Wrong guesses

| Guess | Result |
|---|---|
| The new leader looks the request ID up before it has installed the prepared revert | The command confirms every shard's installation before it exits, and a prepared job refuses the write. 24,000 simulated retries all executed |
| A leadership transfer follows the promotion | None does |
| The client replaces its connections with the new topology | It keeps them |

320 further runs on real processes did not fail. But in 9 of 119 the shard was one term further than in the others.

## Cause

The failed run's log shows two nodes that start the new generation 80 ms before the others, and suspect those by the fast heartbeat timeout, which has run since the fence.
They elect new leaders. An attempt that has lost its leader is sent again, and so its own call gets the replay. The write executes once, after the revert.

With disks of different speeds the simulation shows the same: 74 of 24,000 retries replay their own attempt, and none has a result from before the revert
(`TestRevertedWritesExecuteOnceAfterPromotion`). The failed run did not log the result's version, so this is an inference for that run.

## Change

The server was right. A client cannot tell which attempt produced a replayed result, so `Replayed` stays, and the manual now says that a first call can have it.
The test counts a result as replayed only if an earlier call has received its version.
