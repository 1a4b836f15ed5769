# The peak of writes

## Problem

The peak was 285,000 writes/s at 54 µs and 2.0 KB each, with 15 of 32 cores in use. Three times as many writes in flight gained nothing. The target was twice Dragonboat's
best, about 600,000, at 40 µs and 1.8 KB. On six machines with one dead, the two remaining primary nodes saturated at 60,000 writes/s.

"Quiet" figures are single runs of 10 s on a 32-core virtual machine of their own. Profiles are from a busy one, so only their shares count. Neither has hardware
counters, so cache misses appear only as the time of the loops that prefetch.

## What limited it

Four limits lay close together, so removing any one of them changed nothing.

| Limit | Evidence |
|---|---|
| A primary node's loop | An execution trace had it running 82% of the time, and waiting for a join 16%. It did 40% of the work of the parallel steps itself: a frame of 256 KiB gives five stripes of 0.1 ms, and a woken thread starts about that late |
| The flush | One thread needed 1.3 µs for each write, and then four syncs in turn. "Storage engine stalls writes" appeared in every run |
| The load generator | With 8 nodes, a write spent 18 to 38 ms of its 190 ms in the server. Five generators shared a window, a queue and one connection to each node |
| Four nodes | They have two loops that lead and four flushes. Dragonboat spreads each process over all cores |

The garbage collector took 4% of the servers' CPU, and page faults 1%. The loop's serial part was 0.85 µs for each write of the cluster, a quarter of it the copies of frames.

## Roofline

| Resource | Available | Used per write | Limit in writes/s |
|---|---|---|---|
| Disk | 1.5 GB/s from four `dd` processes with direct, durable writes of 2 MiB | 1.9 KB, of which the four logs need 1.37 | 790,000 |
| CPU | 32 cores | 39 µs in the servers, 10 in the generator, 1 in the link emulator | 640,000 |
| CPU that the kernel used | 26 cores | The same | 520,000 |
| The serial part of a loop, with 8 nodes | | 0.43 µs | 2,300,000 |

At the peak 6 cores are idle, while on average 8 to 12 threads of the generator alone wait in a run queue. The guest's kernel is configured to pack threads onto few
processors; we infer that this is the cause. The servers' profile is flat. Applying takes about 30%, Raft and its messages 33%, flushes and merges 16%, and sockets and the log 12%. The loops
that prefetch replicas and shard records are 10% of it all, and no other function exceeds 5%.

## Changes

Few changes were timed alone, because the other limits hid them. The shares are of the servers' CPU.

| Change | Evidence for it alone |
|---|---|
| All frames of an iteration are one step. Inputs are sorted by shard, and divided into up to four stripes for each thread | With the next five rows and the old generator, 4 nodes, on a host that withheld 5 cores: 248,000 to 293,000 writes/s. No gain in the rate |
| Key summaries exclude runs before their filters are tested | 3.2% to under 0.5%, with ascending IDs only |
| The layers of a request ID filter share one array, and all are prefetched | 2.0% to 1.5%, with the prefetching |
| Applies are sorted by shard, and their lookups keep one block of each run | Block reads were 23% of the apply workers in `heavy-deletes`. Not measured again alone |
| Change lists and shard records are compressed | The index after 12 s: 271 MB for 959 MB of log, to 186 for 927. It costs 0.6% |
| A flush stores shard records 128 at a time, or just before their next change | It had held the write buffer's mutex for 20,000 records, 4% of the time on six nodes |
| A flush that is behind writes its kinds in parallel; each generator has its own window, queue and client | Quiet, 4 nodes with 16 processors each: 443,000 writes/s at 43 µs, without a stall |
| 8 nodes instead of 4 | Quiet: 508,000 at 39 µs. With 12 nodes 522,000 |

### One node of six dead

Quiet, 60,000 `payment-lifecycle` writes/s, with 8 processors for each node and one disk. The p99 was 55 ms with the first row, on a host that withheld a core, and 24 ms with all rows
and [the prompt voter](prompt-voter.md). No write was refused.

| Cause | Size on a primary node | Change |
|---|---|---|
| System calls for 100 client connections | A third of the loop, which was 82% busy | From 8,000 reads a second, other goroutines do them |
| A checkpoint saved each hard state again, which invalidated the roster of the snapshot rounds | Two pauses of 10 ms in most seconds | It only logs the state |
| A dead member is never complete, so each round visited all leaders three times | Three pauses of 8 ms a second | Steps of 512 leaders |
| A leader with a dead member was visited at each tick after a write | 8% of the loop | It uses the countdown, like a healthy one |

## Alternating runs of debbd88

Thousands of writes a second; server CPU in µs; disk bytes in KB. Both versions have 8 nodes and the current generator. Version 2 has 16,384 writes in flight. The output of the current
version's third round was truncated, so the ratios use the first two. CPU and bytes include the warm-up.

| Workload | Current | Version 2 |
|---|---|---|
| `transactions` | 213, 266; 84, 69; 5.3, 5.4 | 109, 135, 156; 164, 142, 124; 11.1, 9.3, 8.9 |
| `heavy-deletes`, seconds 28 to 36 | 361, 350; 47, 39; 1.6, 1.5 | 151, 149, 197; 114, 110, 95; 3.0, 3.1, 3.0 |
| `payment-retention`, after 6.8 to 7.7 turnovers | 128, 123; 97, 88; 5.2, 5.0 | 103, 106, 114; 171, 166, 157; 8.2, 8.2, 8.3 |
| `payment-lifecycle`, seconds 15 to 22 | 101, 114; 74, 63; 4.5, 4.5 | |
| `payment-expiry`, the same | 47, 110; 100, 93; 6.0, 6.1 | |

| In this order | First round | Second | Third |
|---|---|---|---|
| Dragonboat, with 196,607, 393,214 and 196,607 in flight | 280; 92 | 404; 59 | 340; 71 |
| `peak` | 478; 43; 1.93 | 442; 42; 1.96 | 548; 36; 1.98 |
| With 8 processors and 1 GiB of cache for each node, and 81,920 in flight | 463; 43; 1.86 | 451; 44; 1.85 | 497; 39; 1.93, and 104,940 refused as overloaded |

Dragonboat still gains from more writes in flight, so twice its best is at least 808,000, above both rooflines. Version 2 also gains from 8 nodes, which lowers the earlier ratios.

## The limit of payment-retention

In those runs the payment workloads used only about 11 cores and 0.6 GB/s. The limit is the device's sustained rate, which the roofline had overestimated, because `dd` wrote only 4 GB.
Eight threads with direct, durable writes of 2 MiB to new files completed 2,369, 584, 512, 522, 516 and 525 MB/s in six intervals of 5 s: 838 MB/s on average.

`DURATION=60s WARMUP=30s bench/targets.sh payment-retention`, alternating, on the same machine. No operation failed. CPU and bytes for each operation include the warm-up.

| In the order of the runs | df149a4 | Version 2 |
|---|---|---|
| Thousand writes/s | 174, 186, 157 | 79, 81, 84 |
| The same in seconds 20 to 30 | 111, 96, 103 | 100, 116, 95 |
| Turnovers in the warm-up | 11.6, 11.2, 12.5 | 4.5, 7.1, 6.4 |
| Server CPU, µs; disk bytes, KB | 84, 80, 85; 4.7, 4.5, 4.9 | 221, 185, 180; 9.4, 9.0, 9.0 |
| Written MB/s | 764, 792, 792 | 876, 929, 961 |
| Write p99; read p50, ms | 254, 240, 294; 29, 24, 23 | 985, 1,032, 910; 13, 10, 10 |
| "Storage engine stalls writes", logged at most every 10 s by a node | 0, 1, 0 | 24, 24, 23 |
| Most cores stolen in an interval of 5 s | 0.1, 0.1, 0.3 | 3.2 in the warm-up, 0.1, 0 |
| Files of all nodes at the end, GiB | 29, 32, 32 | 21, 21, 21 |

Every run alternates between a fast and a slow phase, with a period of about 30 s. These are the ranges of the intervals of 5 s in all three runs, from `/proc/diskstats`, `/proc/pressure` and `/proc/stat`:

| | df149a4, seconds 35 to 50 | 55 to 60 | Version 2, 35 to 50 | 55 to 60 |
|---|---|---|---|---|
| Thousand writes/s | 165 to 276 | 113 to 129 | 83 to 102 | 46 to 63 |
| Written MB/s | 923 to 1,161 | 427 to 499 | 896 to 1,234 | 565 to 677 |
| Read MB/s | 256 to 462 | 108 to 115 | 0 | 0 |
| Device utilization, % | 100 | 100 | 79 to 92 | 100 |
| Mean queue length | 32 to 47 | 56 to 73 | 5 to 13 | 24 to 29 |
| Latency of a device write, ms | 1.8 to 3.9 | 13 to 18 | 0.6 to 2.2 | 13 to 15 |
| I/O pressure (`some`), % | 30 to 44 | 58 to 62 | 5 to 17 | 36 to 44 |
| Busy cores | 20 to 23 | 8 to 10 | 23 to 25 | 13 to 17 |

- In the slow phase the device completes fewer requests and bytes from a longer queue, for both versions, at about the rate of the direct writes. We infer that the host throttles it; its policy is unknown.
- The earlier ratio of 1.2 probably came from a slow phase, as seconds 20 to 30 do here. Measure whole periods. So the new ratio of 2.14 is no evidence for a gain from the history merges of 259e38a, which were not timed alone.
- There is no memory pressure, and a node's CPU profile is flat: system calls 15 to 17%, `memmove` 5 to 7%, and nothing else above 4%.
- On a saturated device the ratio follows the bytes for each write, so 2.5 needs about 15% fewer. Version 2 reads only from the page cache, whereas about two goroutines of each current node are in `ReadPayload`.
  The 7,000 gets a second explain few of those bytes, so we attribute the rest to the cleaner. We did not measure what the reads cost the writes.
- `payment-lifecycle` and `payment-expiry` were not repeated. Their 7 measured seconds are also shorter than a period.

## Not kept

| Idea | Result |
|---|---|
| Huge pages for the heap, by `MADV_COLLAPSE` once a second, so that no page fault waits for compaction | 219,000 against 273,000 writes/s, and 407,000 against 508,000. The host has to supply each new huge page, which took a tenth of the CPU |
| Spinning for 100 µs before waiting for the write buffer's mutex | It took 4% of the CPU, and 18% of the apply workers in `payment-expiry`. The 508,000 are without it |
| 131,072 writes in flight | Single seconds reached 671,000, but the nodes shed 92,000 writes when the first merges began |

Our first guess was that the servers were the only limit. We changed them for half an hour before we compared a write's time inside the server with its time at the client.

## Not built

| Idea | Reason |
|---|---|
| Outcome hints | New keys now cost followers about 3% for lookups. For existing keys the bound is 11% ([value-log.md](value-log.md)), and those workloads wait for the disk |
| No visits of leaders whose writes take over 150 ms but progress | At most 3%, only at the peak, and it would coarsen the timer that starts a mode switch |
| Request IDs outside the index | About 10%. Backups, rewinds, tombstones and salvage all read those records |
