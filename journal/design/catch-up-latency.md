# Write latency during catch-up

## Problem

Write p99 during a catch-up should be at most 1.3 times that of settled sync, and never 2 times in any 10 s. It was 1.4 to 2.0 times, and stayed high for 20 s after
sync. On 60 machines with 4 cores, commit 1f73192 went from 24 ms to between 40 and 66 ms in the 12 s after a heal.

## Causes and changes

They come from profiles and execution traces of primary nodes. No change was measured alone.

| Evidence | Change |
|---|---|
| A tick took 1.6 to 4 ms. A quarter of it visited every third voter, whose timers last seconds | They are visited in turn, 32 a tick |
| Slices of 17 KB read archive records of up to 64 KB, and each scan has a fixed cost | A slice grows to 4 ms of the budget, if one of every transfer still crosses within 3 s. Without that limit of 4 ms, `TestLowestEpochFollowsCatchUp` failed |
| Compression took as long as reading, a tenth of a core, on random values | A large response must shrink by an eighth |
| The archive writes of every checkpoint exceeded the rate up to which flushes are paced | Pacing ends at 32 MiB/s instead of 12, or when a flush falls behind |
| Removing a third voter wrote a range deletion for each kind of key, although it has no keys | They are omitted |
| On two cores, runnable goroutines waited up to 10 ms behind flushes, compactions and reads | `GOMAXPROCS` is at least 4 |

A wrong guess: stalls of up to 0.9 s were in partial trims of the archive, so we built a sweep that spread them over the ticks. Its test then found no partial
trim in an ordinary catch-up. The test volume had been nearly full, and the archive's limit had trimmed each shard once for every halving. The sweep was dropped, and
the limit now trims once.

On one shared machine the steady p99 ranged from 8 ms to seconds, so it could rank nothing.

## Measurements

8 primary and 9 or 10 secondary virtual machines, 6,667 shards, about 6 GB a node, and `payment-lifecycle` at 16,000 writes/s. The link setting was 2.7 Gbit/s, so load and link
are 0.27 of the reference deployment. Two cores means `taskset` on a 4-core machine, whose network tunnels could use the others. One run each. A p99 is the median of the seconds.

| Cores, `GOMAXPROCS` | Outage | p99 before, during and after, ms | Worst second | Heal to no lagging shard | Projection for 300 GB |
|---|---|---|---|---|---|
| 4, 4 | 90 s | 19, 22, 19 | 30 ms | 10 s | |
| 4, 4 | 200 s, 2.4 GB | 20, 25, not measured | 32 ms | 17 s | 9.6 minutes |
| 2, 2 | 140 s | 19, 33, 19 | 83 ms | 29 s | About 23 minutes |
| 2, 4 | 140 s, 1.7 GB | 22, 24, 19 | 73 ms | 13 s | 10.4 minutes |

The last row also has the checkpoint change below. The projections include about 3 s of start and end that do not grow with the backlog. The raised p99 after sync
did not appear in any run.

## Still open

- During an outage a checkpoint's archive writes can outrun a flush, and the longer pacing probably makes that more likely. They now slow down when the write buffer is full.
  That left four stalls on primary nodes in 200 s, of which two raised one second's p99, to 79 and 156 ms.
- Secondary nodes also fill their write buffers while they pull. No client waits for them then.
- A leader plans its membership again after each write while a member lags. That is a third of a tick.
