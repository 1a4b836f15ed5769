# A dead node among six

## Problem

Six 8-core machines ran 60,000 `payment-lifecycle` writes/s on 20,000 shards (c69c36d). For 5 s after one primary node was killed, the two survivors kept the median of 21 ms.
Then they refused 42,000 writes, and p99 stayed at 130 to 270 ms for 40 s. Their event loops were saturated. 13,333 shards were getting a third voter.

| Evidence | Cause | Change |
|---|---|---|
| The refusals began 2 s after the additions | Their pace was proportional to the leaders: 6,250 a second for 10,000 | A loaded node takes at most 1,280 steps a second, and 420 while its writes are late. A node with 667 leaders has the same pace as before |
| 40 s after the kill, a survivor spent 23% of a core on archive reads | A third voter pulls the entries since its image. Late writes lowered the source's rate to 4 MiB/s, which is less than those shards wrote. The backlog grew and moved to the archive | A source does not pace the entries for a log-only learner |
| The tick's visits took 9% of the loop | A leader that waited for its step was visited serially in every tick, and planned again if it had a write | It waits in a queue |
| `CollectNeighbors` took 12 ms five times a second | Any change of a configuration recounted all replicas | Only the changed shards are recounted |
| `findPeer` took 4% of the loop | A fifth member moved a leader's peers to an array that no prefetch loaded | Five peers are inline |

The first reading of the profile was that healthy members had fallen into catch-up. A local run showed the pulls ending as the last third voter was promoted.

## Results

One run each of the same load with 200 connections, on one shared 32-core machine. Times are CPU seconds of one survivor. The changes were not timed singly, but each has its own row.

| | Before | The first four changes | All five, at a load average of 61 | All five, at 30 to 36 |
|---|---|---|---|---|
| Archive reads, 5 to 30 s after the kill | 1.14 | 0.11 | 0.44 | 0.14 |
| Visits | 1.75 | 0.69 | 4.01 | 0.43 |
| `CollectNeighbors` | 0.97 | 0 | 0.03 | 0.01 |
| The whole loop | 16.4 | 16.2 | 12.6 | 15.1 |
| `findPeer` on the loop, 25 to 40 s | 0.61 | 0.57 | 0.03 | 0.03 |
| From the first third voter to the last | 21 s | 14 s | 36 s | 17 s |
| Highest p99 of a second meanwhile | 403 ms | 162 ms | 2,429 ms | 63 ms |
| Failed requests | 0 | 0 | 45,495 | 0 |

The third run had medians of 50 to 290 ms before the kill, because other programs used the processors. It shows a feedback that remains: a write that takes over 150 ms
puts its leader on the watch list, so the visits grow when the loop is already behind. The loop's total hardly fell, probably because a loop with spare time runs smaller batches.
In the fourth run the prefetch took 0.2 s more than in the second, so the inline peers saved about 0.35 s in `findPeer` and the prefetch together.

## Costs

A node with 10,000 leaders and late writes needs 16 s for 6,667 additions. Behind a cut link each shard takes two paced steps, and so does the withdrawal. With 6,667 leaders that
is up to 32 s instead of 3.2 s, by calculation, and the first step of the withdrawal precedes the return to sync. That case was not run.
