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
  See [archive-by-reference.md](archive-by-reference.md).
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
