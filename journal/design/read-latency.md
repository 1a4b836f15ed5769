# Read latency

## Problem

With 200,000 operations/s on 8 nodes, 90% of them reads, the read p50 was 1.3 to 1.8 ms against a target of 0.8. One read on an idle cluster takes 0.3 to 0.4 ms.

## Where the time goes

A diagnostic build with a histogram for each stage, after the change below. Medians in us, for three runs on 32 idle cores; the first had contention on the host.

| Stage | us |
|---|---|
| The generator is late, because it sleeps at least 100 us | 120, 115, 110 |
| The client's writer wakes and writes | 30, 25, 25 |
| The request waits for the node's thread | 55, 35, 45 |
| From acceptance to the answer | 665, 415, 490 |
| Of that, the confirmation | 625, 390, 465 |
| Beside it, the lookup | 350, 260, 275 |
| The server's writer wakes and writes | 95, 90, 95 |
| The whole read | 1,478, 1,238, 1,288 |

Medians of skewed stages sum to less than the median of the whole. The remaining 0.5 ms is that, the wake-ups of the two readers in the network poller, and the
time in socket buffers, which were not timed. A leader's thread is 40 to 50% busy, and its profile is flat apart from socket writes, which are a fifth. No stage is
slow: a read passes the threads of two nodes three times and needs about six wake-ups.

## Options

Two kinds of work ran in bursts on the leader's thread. Every read put its shard on the watch list for the next tick. It also sent a lazy confirmation to the other
site, whose answers arrived together and were never needed. Now both happen only for a read that is unanswered at a tick. The majority rule is unchanged. If the
local voter is silent but not yet suspected, a read waits up to one tick, 50 ms, and a round trip; before, it waited for up to two lazy delays of 40 ms.

| Diagnostic build | Read p50, ms | Kept |
|---|---|---|
| Start, with `GOGC=800` in the generator | 1.80, 1.38, 1.39 | |
| Only overdue reads involve the tick and the other site. Each row below adds to this one | 1.48, 1.24, 1.29 | Yes |
| 4 generator goroutines instead of 13 | 1.24, 1.23, 1.18 | No: it changes only the measurement |
| A second get worker starts only after 300 us | 1.68, 1.24, 1.21 | No |
| Lookups on the node's thread | 1.73, 1.49, 1.43 | No: 10% less CPU, but confirmations wait behind them |
| A timer slack of 1 us instead of 50 | 1.80, 1.19, 1.17 | No: it saves 35 us in the writer's wake-up, but must be set before the process starts |

By default the generator collected its 8 MB heap 17 times a second at half the rate, so `bench/targets.sh reads` now gives it `GOGC=800`. With that setting on both
sides, the ordinary build went from 2.03, 1.25, 1.31 to 1.58, 1.14, 1.11 ms, alternately. The guess that the bursts explained most of the gap was wrong.

## What remains

The confirmation is the only stage that is as large as the gap. A leader lease would remove it, but makes linearizability depend on clocks. The follower could answer
from its connection's goroutine, with an atomic copy of each shard's term. That saves one of the three passes, and at most the 0.15 to 0.2 ms by which the
confirmation outlasts the lookup. It was not built.

## Polling before the loop sleeps

With [one event loop](event-loop.md) the p50 rose to 1.5 to 1.7 ms. A diagnostic build had these variants, in alternating runs of 6 s. A first round had 298 s of contention
on the host: 1cd1ebb took 4.3 ms, the last variant 3.8, and the other three printed no result, for a reason that was not recorded. The second run of 1cd1ebb below also had contention.

| Variant | Read p50, ms | Read p99 | Write p50 | Server CPU, µs | Kept |
|---|---|---|---|---|---|
| 1cd1ebb | 1.34, 1.50 | 5.6, 8.1 | 5.2, 5.5 | 49, 48 | |
| Unchanged | 1.85, 1.61 | 82, 37 | 6.6, 6.0 | 36, 33 | |
| The loop polls for 300 µs, from 10,000 reads a second | 1.41, 1.23 | 24, 20 | 5.7, 5.3 | 35, 39 | Yes, for gets and with four processors |
| Responses on their own goroutines | 2.10, 1.47 | 27, 58 | 7.2, 6.0 | 38, 40 | No |
| Polling, and all lookups on the loop | 1.59, 1.61 | 36, 52 | 6.3, 6.0 | 31, 28 | No |

The target is still missed, and the p99 of these short runs is three times that of 1cd1ebb. On the busy development machine both builds stall for about 90 ms in the fifth second.
That is not a garbage collection, and it was absent in one run whose load started 7 s after the cluster. Its cause is unknown.
