# A waiting both-sites snapshot ignores a switchover

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** Both secondary replicas of a shard fail, a snapshot whose creation requires both sites waits for them, and a switchover starts before the controller has noticed the failure. The old primary site is then lost.
- **Symptom.** The creation succeeds, and the promotion loses writes of that snapshot. 13 of 200 values were lost in 3 of 3 runs (two with SIGSTOP, one with SIGKILL). Without the switchover, the creation was refused in 2 of 2 runs.
- **Cause.** From reading: `PublishSnapshot` compares the leaders with the primary site only once. `finishFloorWaiters` then accepts a floor that describes the other site.
- **Fix.** A waiting creation is refused once the primary site is not that of its leaders. The client retries it.
- **Elsewhere.** Reads and writes do not wait in sync, in which alone a switchover starts.
- **Test.** `TestSwitchoverEndsWaitOfBothSitesSnapshot`.
- **Cost.** With switchovers 2 s apart, the slowest creation took 6 to 8 s instead of 3 s, and 2 of 117 timed out. With 10 s between them, none of 242 failed.
