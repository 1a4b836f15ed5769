# Catch-up: spare capacity and the choice of source

## Problem

On 60 machines that were 40 to 60% idle, sync returned 44.5 and 75 s after a cut of 60 s, where 10 and 31 s were possible. A source [blamed its catch-up](../bugs/jitter-throttles-catch-up.md) for every late write.
On 12 such machines, sources whose hosts withheld only 1 to 3% sent 12 to 14 MB/s for a minute, which is the pacer's floor. In a second run two of six pullers made no net progress in 22 s, so the consistent point hardly moved.

## Method

`bench/uneven-catch-up.py` runs six nodes on six shared cores, with 2,000 shards and the link budget that a source has among 60 nodes. From the cut on, `SIGSTOP` withholds about a quarter of each node's time.
The load generator and the link emulator shared their cores with other programs, at load averages of 90 to 200. **So the times rank the options, but the latencies do not.** Each figure is one run, on tmpfs unless it says otherwise.
Temporary builds switched the options off.

## The pace of a source

| Option | 25,000 operations/s, a cut of 30 s, on disk | Judgment |
|---|---|---|
| The p99 of the last sync period (dc4230ee) | 44 s | |
| A controlled comparison: no optional work in every fourth 100 ms, and a rate that follows the ratio of the mean latencies | 24 s, in a busier period of the machine | Rejected. The sources waited for their pacer only 3 s, so the option itself was not shown to be slow. But its pauses cost a quarter of a budget that cannot be saved up, and a queue that outlasts 100 ms hides the effect on an overloaded node |
| **Idle processor time, and the duration of log writes while the node reads from its disk** | 14 s | Chosen. The sources waited 0.3 s at most |
| The wait of the node's threads for a processor | Not built | On the 12 machines, threads waited 0.75 to 1 s in each second beside 35% of idle time. It would have throttled them all |
| The occupancy of the event loop | Not built | Rounds lengthen under load, so it is 50 to 60% at very different loads |
| A baseline from the async period | Not built | Jitter that begins later defeats it, and the promise refers to sync |

The latency still paces a node without spare capacity, so a busy node sends no faster than before. The spare rate ends at 128 MiB/s, because part of each response runs on the event loop, which idle cores do not relieve.
Without the required rate that applies up to 1.6 times the usual p99, one-core nodes at half of their peak took the same 17 s, and the noise hid any effect on the ratio. It stays.

## One slow source

A temporary build held one of three sources at the pacer's floor: 15,000 operations/s, a cut of 40 s.

| Build | Heal to sync | Age of the secondary snapshot after 4, 6 and 8 s |
|---|---|---|
| No moves | 51 s | 44, 46 and 48 s; 52 s at worst |
| The puller moves its oldest transfers to a source that keeps up | 12 s | 29, 23 and 24 s |
| Also the source serves the puller with the lowest epoch first | 11 s | 28, 21 and 14 s |
| Also the move precedes each request | 11 s | 38, 15 and 4 s |

- The last row fixed a residue. About 30 of the oldest shards were requested again before a sweep could move them, and held the snapshot back.
- The gain of the source's order is within the noise of one run. It costs one comparison, and acts only while a source paces several pullers.
- The puller observes the sources, so no message changed. A reported load would not cover a paused process or a slow path.
- Transfers start at the leader and return to it, because only its archive is contiguous. Spreading them from the start was not tried.
- A real slow source, which shared one core with a busy loop, showed less: 18 s without moves and 16 s with them at 20,000 operations/s, and 11 and 12 s at 15,000. The kernel gave it most of that core.

## What else delayed sync

| Suspect | Finding |
|---|---|
| A source answers one request in each iteration, and eight chunks cover only 32 ms of the budget | Confirmed. Pullers waited for their source for 7 s of a catch-up. With chunks that grow to 16 ms they waited 1 s, and sync returned after 14 s instead of 17 (20,000 operations/s, a cut of 40 s) |
| The grown chunks of a slow source reserve all bytes that may be in flight | A limit for each source changed one of six simulated cases, by 2%. Dropped |
| Refresh probes precede data | They could [starve a slow source](../bugs/probes-starve-slow-source.md) |
| The division of the link budget | A wrong guess. It follows the remaining bytes, and the last pullers of the slow source's run waited for it 3 s of 51 |
| `recover_after` | It runs beside the transfers. A catch-up that ends earlier is in sync after 11 or 12 s |
| Markers and consent | 1 to 3 s after the last bytes. Unchanged |

## Result

Three runs of each build in turn, with a cut of 60 s. No operation failed after the heal. The jitter begins with the cut, so async, not sync, is the reference for the latency.

| | dc4230ee | Now |
|---|---|---|
| Heal to sync at 6,000 operations/s, s | 29, 30, 30 | 11, 11, 11 |
| p99 in async; in catch-up, ms | 40, 45, 39; 44, 47, 43 | 39, 40, 42; 49, 51, 51 |
| Heal to sync at 20,000 operations/s, s | 62, 62, 62 | 19, 18, 18 |
| p99 in async; in catch-up, ms | 87, 67, 59; 123, 94, 89 | 80, 82, 60; 149, 116, 105 |
| Age of the secondary snapshot 15 s after the heal, s | 62, 62, 62 | 11, 7, 10 |

The faster catch-up thus raises the p99 by about 15% while it lasts. Here both sites share the six cores.

**Nodes without spare CPU.** `bench/catch-up.py` ran with four one-core nodes, a cut of 30 s and a timeout of 40 s. The p99 of sync ranged from 89 to 199 ms, so these runs rank nothing.

| Load | Build | Ratio in catch-up | Heal to sync, s | Failed operations |
|---|---|---|---|---|
| 50% of the peak | Before this change | 0.72 | 25 | 0 |
| | Now | 1.23 | 17 | 0 |
| 80% | dc4230ee | 2.12 | Over 40 | 0 |
| | Now, with this change switched off | 1.66; 2.51 | 39; over 40 | 0; 67,752 |
| | Now | 2.49; 1.25; 1.35 | 27; over 40; 32 | 46,704; 0; 0 |

**The factor of 2 is not shown at 80%.** Those nodes have no spare rate, and use 95% of their core in async already. The failures were not traced. In the run that recorded them, leaderships moved and one node refused requests as `overloaded`.

## What stands in the way

- The link budget. Pullers waited for it for 13 to 14 s of a catch-up of 16 s, and used about 90% of it.
- The secondary snapshot trails the copied bytes by about 2 s of the catch-up, which at four times the rate of the writes is 8 s of them. A round of slices takes 1.5 s, and the learners hear of an epoch once a second.
  A catch-up of a few seconds therefore still ends before the snapshot has followed it. Smaller slices would cost the source more reads.
- On evenly busy nodes the moves cost more than they gain, because a follower's archive takes one read for each entry. On six one-core nodes at 30,000 operations/s, a source's work was 5, 7 and 8% of its core, with ratios of 1.5, 1.6 and 1.8.
  Without moves it was 2 to 5%, with ratios of 1.3 to 2.0 in builds that also differed in their garbage collection. A puller often has one leader only, so it cannot see that the others are as slow. Sources would have to report their own backlog of requests.
- A slow machine in the secondary site cannot be bypassed, because sync needs its replicas.
- The simulation has no resource counters, so the spare rate is zero there. The rule for the disk has only a modelled test.
