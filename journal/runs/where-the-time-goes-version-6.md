# Where the time goes in cluster version 6

## Questions

1. What do the stalls at a link drop and at a silent node wait for on separate machines, where the [earlier run](where-the-time-goes.md) did not trace them? Twelve servers with the same load each are the smallest cluster that answers it.
2. Do the changes to the handover, the catch-up, the promotion and the export hold on 60 uneven machines, and what fails beyond that load? The tails came from the slowest of 60 machines, so only the full size answers it.

## Method

As in the earlier run: 60 virtual machines with 4 cores, 20,000 shards, 8 client machines with 8 cores and 2,000 connections, and `payment-lifecycle` in an open loop. The machines' network made the partitions, and a UDP probe timed them.
The least round trip was 3 ms instead of 2. Hosts withheld 11 to 21% of the primary site's CPU time on average, up to 74% from one server, and up to 71% from one client. Tunnels use the machines' own cores.

There were two runs on different machines, of 442095aa and of 004bf543, and each case ran once in each. Two values in a cell are those of the two runs. The builds also counted the stages of every sixteenth write.
Both had the longer rounds of async, and the second the timed collections, which were [removed afterwards](../design/async-cost.md). Only the second had the verdict from steal time, the short probe and the unordered export.

Every answer was checked, except that the first run checked only the values above 250,000 writes/s. All keys were read back at 60,000 writes/s, in the disaster, and in the second run at 250,000.
No answer was wrong outside the disasters. In those, the load generator, which assumes no loss, counted 273,058 and 322,410 keys as wrong. `bench verify` with the reported state ID then found no wrong answer,
and missing writes of only that state. The transfers were checked as if each outcome were unknown: every balance equalled the sum of the payments that remained.

## Results

| Case | dc4230ee | Took | Limit | Half, 90% and last machine | Why the last were last |
|---|---|---|---|---|---|
| A write in sync, 60,000/s | p50 9 to 13 ms, p99 25 to 57 | p50 15; 13 ms. p99 98; 70 ms | 6.1 ms: two round trips and a sync | | The leader's share is 7 ms. The clients lost 25 to 37% of their time |
| The same at 250,000/s | p50 18 to 45 ms, p99 102 to 337 | p50 17; 23 ms. p99 110; 112 ms | 6.1 ms | | The leader's share is 11 ms |
| A cut, until async | 3.4 s; 3.5 s at 250,000/s | 3.7; 3.5 s. At 250,000/s 3.7 s in both | 3.25 s | | No tail |
| A drop of 2.9 s, at 60,000/s | 3.5 and 3.6 s | 3.7; 3.5 s | 3.0 s | | Not traced |
| Two such drops at 250,000/s, at the median client | 7.2 and 4.5 s | 4.1 and 4.3; **4.9 and 5.8 s** | 3.5 s | | Not traced. The first drop of the second run was still in sync-recover. One client saw 6.4; 9.7 s |
| A node is paused for 4 s, at the median client | 1.5 s; 1.7 s at 250,000/s | At 250,000/s, 0.4; 0.8 s | 0.31 s | | The earlier run filtered its packets instead |
| From the heal to sync, 60,000/s | 44.5 s | 12.7; 15.1 s for 3.2 GB | 10 s, `recover_after` | 5, 5, 6 s; all at 4.5 s | They waited for the link's budget, and then for `recover_after` |
| The same at 250,000/s | 75 s | 46; **66 s** for 17 GB | 21 s of the budget, and 20 s of a doubled `recover_after` | 21.5, 21.5, 40.5 s; 25.5, 29.5, 31.5 s | First run: a receiver that had lost 70% of its time. Second run: 167 shards of one slow primary node lagged for 30 s more. Their cause was not traced |
| Write p99 in that catch-up against sync | | At 60,000/s 0.9; 0.6. At 250,000/s 0.8; **2.7** | 1 | | A node without 47% of its time led 333 to 1,001 shards, at 320 ms for a write. Four to six primary nodes were slow at once |
| Two nodes are paused for 70% of the time, 250,000/s | 14.7 s, 56,963 refusals | No refusal. The median client's longest write took 0.4; 0.9 s | No refusal | | One node handed over once in each run. The other, with pauses of 14 ms, kept all its shards in the first run, and 166 to 333 in the second |
| The primary site dies 10 s into a catch-up, at 200,000 writes and 24,000 transfers a second. From the fence to the first write | 16.5 s | 7.9; 6.2 s | 3.3 s | 8.1, 9.6, 11.2 s; 7.1, 7.1, 8.3 s | The fence waits 2.6 s for the silent site, and the survey takes 1.5 s |
| From that fence to the last failed request | Over 63 s, with 5.6 million removed writes | **22; 28 s**, with 3.8; 8.5 million removed keys | 3.3 s | Second run: 22, 24, 29 s | The machines were 16 to 23% idle, with the removal, the third voters and 10 s of waiting requests. In the second run the consistent point had not advanced since the heal |
| The export | 170 s for 7.4 GB | **42 s for 4.3 GB; 70 s for 9.7 GB** | 9; 19 s | | It starts after the last removal. In the second run the operator's machine, which also generated load, was 24% idle |
| An ordered scan beside transfers with one large tag, in the outage | 3,000 to 4,000 keys/s | **10,500; 13,300** | | | [About 40 sequential steps](../design/ordered-scans.md), most of which wait for the slowest node |

In the second run, 34,740 operations failed at 250,000/s, all at one client that had lost 61 to 71% of its time. In the first, one primary node [refused 58,314 writes](../design/throttled-nodes.md#steal-time) in the outage before the disaster.
The cut, the catch-up and the drops left 55% and 45% of the writes at 250,000/s in sync.

## What the nodes wait for

The second run's means. The four stages are those of a write at its leader, in ms. "Other" is mostly the tunnel. "Run queue" is the time that the node's threads waited for a processor, in each second.

| Phase | Site | Computing | System calls | Other | Withheld | Idle | Disk busy | Run queue | For its round | Own log | The other voter | Apply |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Sync, 60,000/s | Primary | 4% | 5% | 15% | 21% | 55% | 12% | 0.15 s | 0.4 | 1.6 | 5.0 | 0.5 |
| Its catch-up | Primary | 7% | 5% | 18% | 13% | 57% | 16% | 0.22 s | 0.4 | 1.1 | 3.4 | 0.3 |
| | Secondary | 6% | 5% | 8% | 6% | 75% | 9% | 0.15 s | | | | |
| Sync, 250,000/s | Primary | 12% | 8% | 21% | 20% | 38% | 15% | 0.74 s | 2.8 | 2.6 | 4.2 | 1.7 |
| Async | Primary | 15% | 10% | 21% | 16% | 38% | 22% | 0.90 s | 2.4 | 3.3 | 8.5 | 2.9 |
| Its catch-up, with a drop | Primary | 15% | 11% | 21% | 17% | 35% | 23% | 1.0 s | 4.6 | 5.2 | 95 | 9.0 |
| | Secondary | 11% | 6% | 9% | 10% | 63% | 13% | 0.29 s | | | | |
| The promotion's survey | Promoted | 9% | 10% | 14% | 16% | 51% | 14% | 0.50 s | | | | |
| Its first 10 s of writes | Promoted | 35% | 16% | 22% | 12% | 16% | 24% | 1.9 s | 11 | 19 | 59 | 52 |

At 250,000/s the 30 receivers together waited 629 s for the link's budget, 605 s for a source in their own site, 119 s for a remote source and 15 s for their own storage, and the sources waited 135 s for their pacers. At 60,000/s those were 105, 83, 3, 1 and 0.4 s.

**A catch-up now waits for the link's budget. What remains is the tail of slow machines, above all of two that share shards, and the CPU time of a large removal.**

## Beyond that load

| Offered | Result |
|---|---|
| 570,000 writes/s for 25 s | 32,560 refusals; none. The p99 was 277; 563 ms |
| 810,000 writes/s for 25; 20 s | The clients fell up to 11 s behind their schedule, and 1,041; 9,698 operations failed. Whether the clients or the nodes were the limit was not established |
| 30,000 writes/s of 64 KiB on the promoted site, second run | The disks filled in about a minute, and puts were then refused as `disk_full`. Before that, about 10% were refused as `overloaded` or timed out. No node ended and no answer was wrong, and 2,180 shards were left unprotected |

The slow partners, the catch-up's p99 and the scan rate are [known issues](../../README.md#known-issues).

## Twelve machines

Six and six servers took 50,000 writes/s on 4,000 shards, with the same faults. The hosts withheld 16 to 22% of the primary site's time from bab4b0f5, and 2 to 5% from 85cd3a98 with the first changes, so the two do not rank the builds.

| | bab4b0f5 | 85cd3a98 |
|---|---|---|
| Heal to sync | 89 s | 23 s |
| Two drops | 4.2 and 5.8 s, from [repeated backlogs](../bugs/pre-votes-repeat-backlog.md) | 3.6 and 3.5 s |
| One node is paused for 70% of the time | 62,906 refusals | None |
| The primary site dies 22 s after the heal, at 40,000 writes/s | Requests failed for 45 s, and the export of 2.5 GB took 89 s | The cluster was in sync again, and nothing was removed. 20,192 requests failed |
