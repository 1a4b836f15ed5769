# The rate of transfers falls beyond the peak

- **Symptom.** With 100,000 transfers/s offered, `bench/transfers.sh rate` reported 58,000 to 73,000/s against a peak of 81,000 to 97,000, and 18% of the peak on a starved host.
- **Cause.** A step without a reply for 250 ms was polled or sent again, and a participant's query for an old intent made the home send its resolve again. An overloaded node keeps its accepted
  requests for 250 ms, so each repeat lengthened the queue that had delayed it. In a model whose participant spends the same time on every message, 500 ms of queued transfers cut the rate to 25%.
- **Fix.** A step counts as queued, and is not repeated, while replies to older steps arrive (`txcoordinator.backlogDetector`).
- **Tests.** `TestQueueAtParticipantDoesNotLowerCommitRate`, `TestLostStepIsRepeatedBesideQueuedOnes` and `TestQueryDoesNotRepeatQueuedResolve`.

## Most of the reported loss was in the measurement

| Error | Effect | Change in `bench/run.sh` |
|---|---|---|
| `writes_per_second` counts the requests that were scheduled after the warmup, and divides by the time until the last answer | Under overload the nodes spend the first measured seconds on the backlog of the warmup, which it omits | `acknowledged_per_second` counts by the time of the answer |
| `dev up` returns before a node that started late has its leaderships | In the first two runs here, they moved during the load: 3,300 and 7,500 attempts were inherited, with stalls of 2.7 and 4.4 s | It waits until no shard is unsettled |

On a busy Xeon, with 8 nodes, 2,000 shards unless a row says otherwise, and runs of 12 s. The figures are thousands of transfers a second: by the time of the answer, and in brackets `writes_per_second`.

| Cores of the nodes | Closed loop of 2,400 | Offered | Before | After |
|---|---|---|---|---|
| 7, one for each leading node | 37.0 | 70 | 42.5 (39.5) | 39.9 (38.0) |
| 2 | 8.4 | 60 | 7.8 (4.4) | 8.9 (6.3) |
| 3, with 20,000 shards | 14.3 | 70 | 13.5 (10.3) | 14.0 (9.4) |
| 5, and half a core for the hot account's leader | Not comparable | 80 | 18.5 (16.0), 19.9 (15.7) | 19.8 (16.6), 18.8 (16.7) |
| The same | Not comparable | 50 | 30.4 (29.3), as the slow node gave up its leaderships | 21.3 (20.0) |
| 7, and that leader is killed; other tests used the same cores | Not run | 60 | 13.2 (10.5) | 17.1 (16.2) |

So real processes lost at most 7% before the fix, and its own gain is within the noise there: a repeat costs a real node much less than a first step. **Wrong guesses:** refusals at participants, scans of
waiters and client retries. No run had more than 120 lock waits, or any abort for a refusal, once the leaders had settled. A window of running attempts was therefore not built.

A request that the queue admits before the node sheds load can still wait for up to half of `max_write_stall`, [like any write](../design/overload.md). That took 5 s at five times the peak.
