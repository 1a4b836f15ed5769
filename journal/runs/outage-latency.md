# What delays writes in an outage on two cores

## Problem

On 2-core machines, write p99 was twice that of sync in async, and 3.5 times in catch-up. Earlier work had guessed at causes from CPU profiles, which say nothing about a tail.

## Method

8 + 8 machines at 16,000 `payment-lifecycle` writes/s. A temporary build recorded, for each 100 ms of each primary node, the writes that took over 15 and 30 ms inside the node,
the running kinds of background work, page faults and garbage collections. It also switched between four variants every 2 s. Machines differ by more than most changes gain,
so only such interleaving could rank the variants.

| Catch-up of af52ba6 | Share of the time | Writes above 15 ms | Above 30 ms |
|---|---|---|---|
| Unchanged | 25% | 22% | 4.8% |
| No engine work below a debt of 0.7 | 28% | 8% | 1.2% |
| `sched_yield` after each 32 KiB of engine work | 25% | 17% | 2.9% |
| Engine work under `SCHED_IDLE` | 22% | 17% | 3.9% |
| Any variant, during a garbage collection | 6% | 39% | 15% |
| Any variant, with neither | 23% | 6% | 0.5% |

## Findings

- **Thread priorities were the wrong guess.** An execution trace had shown the event loop descheduled for 3 to 15 ms. But much of that time is the whole virtual processor waiting for its host,
  mostly on the first use of a page. Allocating page cache cost 10 ms for each MB. No priority helps with that, and an idle thread could delay every stop of the garbage collector.
- **Async was slow with no background work at all:** 3.3% of writes above 15 ms, against 0.2% in sync. One machine of eight was slow. In sync only its own writes suffered; in async every partner waited for it.
  The prompt voter and the hedge removed that.
- **Serving the catch-up was a small part of its cost.** The cleaner took 24% of a primary node's CPU and merges 13%. A secondary node spent 40% on flushes, mostly of entries for its learner.
  See [archive-by-reference.md](../design/archive-by-reference.md).
- **A source allocated five bytes for each that it sent,** so it collected every 4 s instead of every 17. A collection's mark phase took 90 ms on both cores.
- Each step of a new log segment allocated and cleared its own buffer of zeros.

## Changes and results

One run each, with a 200 s cut and a primary node killed in it. A and B are two sets of machines, and C a third. No change was measured alone.

| Build, machines | p99 in sync, async and catch-up | Heal to sync | Failed writes |
|---|---|---|---|
| af52ba6, other machines | 27, 37, 76 ms | 39 s | 0 |
| 1cd1ebb, B and A | 28, 55, 85; 21, 47, 87 | 55; 35 s | 852; 0 |
| Hedge, archive by reference, and the unused cache as the heap's headroom; A and B | 24, 24, 57; 24, 35, 71 | 37; 45 s | 0 |
| Also reused response buffers, and deferrable work paused during a catch-up; C | 31, 37, 44 | 36 s | 0 |

The last step took a source's allocation from 68 to 11 MB/s. Two runs were lost because the load started before the servers.

## The floor

With the cluster in sync, a plain TCP stream from each primary machine to a secondary one, in alternating windows of 10 s, raised p99 by 1.1 times at 11 MB/s in writes of 48 or 128 KiB.
That is the rate that ends a 200 s outage within 45 s. Writes of 16 KiB cost 1.25 times, and 20 MB/s 1.35 times. So the target of 1.3 leaves almost nothing for reading the backlog.
What remains is that: a source loads its whole log, three times what it sends, for 0.13 cores.

## 60 machines

The gain on 8 + 8 did not carry over. Three runs had 2.8, 3.0 and 4.8 times the p99 of sync in catch-up, where three before these changes had 3.3 to 3.7. Async went from 2.0 to 2.4 times to 1.6 to 1.9.
Sync itself was slower on that day's hosts: 27 to 35 ms against 22 to 26. Heal to sync was 46 to 58 s against 42 to 55.

- One of 30 primary machines has 3.3% of the writes, so the cluster's p99 is about the p70 of its worst machine. In the first run, the host withheld over 0.3 cores from three machines in async and from four in catch-up.
- In catch-up a primary machine is busy or withheld for 1.5 of its 2 cores on average, and the worst for 1.75. The node has 0.6 of that. The floor's own p99 rose 1.7 and 2 times.
- The first run's outage coincided with the start of 62 other machines of ours.
- A stall of 0.6 to 1.3 s still comes about 10 s after the cut, when the third voters arrive. Spreading their start over 1.6 s did not remove it.

Not built: a source whose writes are late could pass its pullers to the other primary voter, and give up part of its leaderships. That addresses the worst machine, which less work on all of them does not.

## A catch-up that never ended

4 + 4 machines of c69c36d ran `payment-retention` at 27,700 operations/s for 30 minutes, with a cut of 10 minutes. That was 70% of a peak that we had measured for 100 s on a quarter of the records,
and in fact about the peak: 3.5% of the operations were refused. After the heal, each secondary node received about 1 MB/s for 8 minutes, and the backlog kept growing.

A source serves one request of a puller at a time, and each needs an iteration of its event loop. At 100 ms an iteration, chunks of 4 ms of the budget are a 25th of it. Three changes followed:

| Change | Evidence |
|---|---|
| Chunks grow until the source delivers the protected rate | On the same machines, with the next change, three of four nodes converged and the fourth stayed level |
| A node's protected rate follows its backlog, not its capped budget | By calculation: the cap is three times the measured rate, and a quarter of that was protected |
| Only responses with data count for the source's pace | In a unit test, renewed probes took half of a busy source's turns |

After the load ended, three secondary nodes logged eight times that their write buffer was full. Two of 72 did in the 328 GB catch-up. A puller stops at a full buffer, but up to 32 MiB are then still in flight.

A repeat on 5cb563c, at 70% of a peak that was measured on the same store, refused 10% of its operations. The backlog of every node fell steadily, but 15 minutes were not enough.
The machines had 1.8 of 2 cores busy or withheld. Even in sync they refused writes at that rate, so a closed loop's peak overstates what an open loop can hold.
