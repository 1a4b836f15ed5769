# Every timed run of cluster version 3

"Old" is the release 1cd1ebb. Runs on one machine alternate old and new on 32 cores, three times each, and list their figures in order. Most builds were
merges of branches before their last rebase; a commit here is the first one on main that has the same changes. The build for 2812ff3 also had lazy appends
to the secondary voter, which ca675cb removed.

## The three modes on one machine

`bench/modes.sh` with phases of 5 to 7 s: median p99 in ms, and server CPU per write in µs. No operation failed.

| Build | Sync | Async | Catch-up |
|---|---|---|---|
| Old | 6.5, 5.2, 5.3; 345, 307, 297 | 2.6, 6.2, 2.2; 343, 365, 335 | 10.2, 7.6, 8.3; 903, 707, 684 |
| Values in the log (ac8dee6) | 5.6, 5.2, 5.1; 293, 292, 283 | 2.9, 3.5, 2.9; 318, 339, 323 | 4.9, 5.7, 4.9; 569, 567, 545 |
| Old | 5.7, 5.1, 6.0; 296, 285, 290 | 2.7, 3.0, 3.4; 348, 333, 347 | 6.5, 6.6, 7.9; 846, 654, 658 |
| Engine and background scheduler | 5.3, 4.9, 5.5; 298, 284, 303 | 3.2, 2.6, 2.6; 347, 312, 306 | 5.9, 5.7, 6.3; 552, 563, 538 |
| Engine, first event loop, expiry and client backoff | 7.1, 8.2, 7.6; 183, 181, 181 | 4.2, 4.2, 5.2; 232, 216, 225 | 8.2, 7.9, 8.9; 424, 421, 422 |
| Old | 9.4, 6.4, 6.0; 318, 289, 290 | 2.6, 2.5, 3.0; 374, 342, 369 | 6.2, 6.3, 7.0; 873, 637, 669 |
| All, with shorter rounds in sync (2812ff3) | 5.8, 6.0, 5.6; 257, 221, 243 | 4.2, 3.9, 4.1; 235, 230, 230 | 8.2, 8.9, 8.1; 469, 453, 442 |
| Old | 10.8, 5.5, 4.9; 327, 286, 282 | 2.4, 2.4, 3.1; 330, 341, 325 | 6.9, 7.5, 5.4; 869, 629, 602 |
| Faster failover, without the event loop | 6.0, 5.4, 5.1; 291, 281, 268 | 3.1, 2.6, 2.5; 326, 304, 303 | 5.4, 5.1, 5.0; 519, 488, 493 |

The event loop trades latency for CPU. Where CPU is spare it costs 1 to 3 ms of p99; on 2-core machines it is the largest gain (below).

## Throughput on one machine

Thousands of writes a second, and server CPU per write in µs.

| Workload, build | New | Old |
|---|---|---|
| `peak`, ac8dee6 | 275, 317, 314; 52, 53, 52 | 240, 253, 256; 69, 68, 68 |
| `peak`, first event loop | 323, 336, 307; 48, 46, 47 | 250, 253, 204; 65, 62, 67 |
| `peak` with 49,152 in flight, 2812ff3 | 332, 327, 336; 48, 49, 48 | 216, 229, 239; 67, 65, 64 |
| `peak`, 021af8f | 220, 285, 285; 56, 54, 44 | 177, 229, 262; 93, 73, 63 |
| `heavy-deletes`, seconds 8 to 18, ac8dee6 | 302, 311, 284; 58, 58, 59 | 155, 156, 152; 110, 110, 111 |
| `heavy-deletes`, seconds 30 to 60, 021af8f | 255, 299, 302; 68, 63, 61 | 102, 108, 123; 173, 168, 149 |
| `transactions`, 021af8f | 148, 160, 178; 110, 102, 91 | 86, 96, 108; 180, 177, 159 |
| `payment-retention`, dbb3d6f | 157, 172, 142; 90, 93, 98 | 56, 58, 63; 311, 293, 280 |
| `reference`, dbb3d6f: p99 in ms and CPU | 17.0, 14.3, 49.9; 177, 176, 176 | 33.6, 28.0, 24.8; 226, 221, 225 |
| Go client with 2,048 in flight and 1,024 shards, dbb3d6f | 167, 179, 165; 40, 36, 44 | 167, 197, 212; 68, 65, 49 |

PostgreSQL completed 23.3, 26.7 and 26.4 thousand inserts a second between those runs. On an 8-core machine, `payment-lifecycle` had 62, 32 and 58 and `payment-expiry` 42, 37 and 49.
The first of those six runs had 29,055 failed operations, whose code we did not record; its 24 GB disk may have filled.

We guessed that the peak was bound by latency. Three times as many writes in flight gained nothing, and 12 of the 32 cores stay idle.

The two key indexes ran `payment-retention` with 700,000 records and 10 s of history, seconds 25 to 55. Pebble completed 64, 67 and 63 thousand writes a second at 246, 237 and 242 µs,
and the sorted runs 131, 151 and 161 at 95, 93 and 90 µs. The sorted runs fall from 185 to about 100 for 10 s of every 30.

The read p50 at 200,000 operations/s was 2.01, 1.77 and 2.03 ms with the first event loop (old: 1.23, 1.23, 1.41), and 1.74, 1.70 and 1.47 ms at 2812ff3 (old: 2.17, 1.20, 1.35).

| Seconds | 4412388, on a host that withheld half of the CPU | Old | Without the event loop, quiet host | Old |
|---|---|---|---|---|
| `backup` | 3.9, 3.4, 3.3 | 2.9, 2.5, 1.8 | 1.65, 1.84, 1.83 | 1.27, 1.20, 1.11 |
| `verify` | 2.9, 1.9, 2.3 | 1.1, 0.9, 0.7 | 1.35, 1.10, 1.07 | 0.51, 0.43, 0.49 |
| `restore` | 11.7, 7.6, 7.9 | 14.5, 13.1, 10.7 | 3.82, 3.77, 3.80 | 5.72, 5.82, 5.97 |
| Scan of 902,000 keys | 4.6, 3.7, 3.9 | 3.5, 3.9, 3.1 | | |

On that busy host five of six `reads` runs were overloaded, so they say nothing. Bulk reads are slower, probably because each value is a separate read of the log.

On a quiet host, dbb3d6f scanned the 902,000 keys in 2.09, 2.08 and 2.02 s (old: 1.66, 1.41, 1.37). The 60,000 writes/s that filled those 8 nodes had a p99 of 16, 18 and 15 ms (old: 30, 12, 11).
One run of `chaos client-storm --nodes 4 --tls --rate 500`, shortly before 3815431, passed. In the same build `read-flood` served 46% of the read peak, before 3ce14ae changed its generator; it was not timed again.

Repair was measured last, which was too late to fix it. On 8 cores it ran at 52, 58 and 58 MB/s (old: 133, 111, 136), and a rejoin took 24.1, 11.5 and 13.5 s (old: 10.0, 10.3, 10.5).
Both versions missed the scenarios' targets on so small a machine. The ratio is that of `verify`, which suggests the same cause; we took no profile. The third pair of `bench/store` runs was not completed.

## Shortened outages on 8 + 8 machines

One run each, on the same 2-core machines at 16,000 writes/s, with a kill 50 s into the cut. No write failed.

| Build | Cut | p99 in sync | Async (worst second) | Catch-up, by 10 s (worst second) | Heal to sync | CPU per write in sync, async |
|---|---|---|---|---|---|---|
| Old | 150 s | 17 ms | 36 (997) | 58, 414, 61, 26 (1,283) | 40 s | 345, 340 µs |
| Values in the log | 150 s | 22 | 40 (631) | 78, 54, 61, 52 (107) | 40 s | 356, 335 |
| With the first event loop | 100 s | 17 | 22 (124) | 45, 27 (67) | 18 s | 236, 212 |
| With the scheduler instead | 100 s | 14 | 29 (165) | 59 (150) | 13 s | 289, 272 |
| With both | 150 s | 17 | 24 (218) | 58, 41 (159) | 20 s | 275, 279 |
| 2812ff3, with 7.4 GB of extra 4 KiB values and no kill | 335 s | 17 | 29; 49 beside the extra writes | 46 to 65 (110) | 96 s | 239, 216 |

The CPU figures of the third, fourth and last rows lack two of the 16 nodes, so they are about an eighth too low.

- The new engine removed the long stalls but not the medians. A primary machine is short of CPU: the node takes 0.4 to 0.7 cores, the tunnels and the kernel 0.7, and the host withholds 0.1.
- The 18,000 TCP segments a second that we had attributed to a primary node are mostly the tunnels' own. By `ss -tin`, with the event loop the node's sockets send 3,700 in sync, 4,200 in async and
  4,800 in catch-up, of which 2,200 are answers to clients. The tunnels send segments of about 1.2 KB, so catch-up costs CPU for every byte, which the node does not see.
- Eight machines understate the tail. Async was 1.4 times sync on 8 + 8, and 2.0 to 2.4 times on 60. We did not find out why.

## 60 machines

docs/using/performance.md has the table. Other clusters and seed sweeps ran on the same pool of hosts meanwhile.

- In the first run the longest other stall, 0.85 s, was the kill. With the faster failover the kill took 0.32 s; the second run's 0.78 s came 20 to 30 s after the restart, and we do not know its cause.
- The second cut lasted 243 s instead of 200 because its heal was scheduled late, and that run ended 31 s after sync.
- The third run had the worst figures. Its 1.69 s stall was the kill, and its last shards needed 20 s more after the bulk of the catch-up. It ended 39 s after sync.
- One of three scale-out runs on 12 nodes gave no result, because its schedule had begun before the machines received it. The others had 107,800 and 124,400 writes/s, and 60 nodes 480,500, 503,400 and 501,700.

## Link drops and slow nodes

Three drops of 3 s among 39 machines stalled writes for 3.4 to 3.6 s, with no mode change. The series of 30 ran while the fault injector served 108 to 290 machines, and its
timing varied: the stalls were 2.0 to 3.8 s in 27 drops, and 4.2 to 4.3 s in three. Two of those three switched to async. In both, the first peer became reachable 0.1 s after the switch,
3.6 s after it had been declared unreachable, against 2.6 s in an ordinary drop. The logs cannot tell a late heal from a slow reconnection, so the target counts as missed.
A repeat needs an independent probe of the link. The median p99 of each five minutes rose from 18 to 28 ms over those 33 minutes.

The first series of slow nodes (239a987 with the event loop) was normal within 3 s in every case, but the silent node stalled writes for 0.69 s. After the fixes in
slow-and-silent-nodes.md it was 0.44 s. That run also had one write of 0.40 s with no fault, about 20 s after the silent node returned.

## Six machines

| Run | Floor p99 | p99 with all nodes | With one dead | Refused in 50 s |
|---|---|---|---|---|
| 1 | 7.1 ms | 66 ms | 262 ms | 219,094 |
| 2 | 11.1 ms | 87 ms | 566 ms | 243,640 |
| 3 | 7.6 ms | 54 ms | 357 ms | 51,169 |

The survivors use 2.7 of 8 cores, so something serial limits them: the event loop, a flush or the tunnel. We took no profile. The clients report stalls of 36 to 40 s, because
a refused write's stall lasts until that client's next answer from the shard, and a client writes to a shard only every 2 s.

## Cost of cluster version 4

This table compares version 4 (257e3e0) with version 3 (eb74a1b) on one idle AMD EPYC machine with 32 cores, which ran all 60 nodes and the
load. The commits alternated, three runs each. No run had a wrong answer. Other tenants of the host delayed the first runs most, and the first was of version 3.

| | Version 3 | Version 4 |
|---|---|---|
| Reference run: write p50 | 8.5, 9.7 and 11.4 ms | 9.3, 9.5 and 9.9 ms |
| Write p99 | 16.0, 23.7 and 27.8 ms | 17.3, 18.4 and 21.1 ms |
| Server CPU per write | 173, 183 and 202 µs | 188, 191 and 192 µs |
| Failed operations | None | None |
| The same load with a link cut of 10 s: longest stall | 4.27, 4.29 and 5.45 s | 4.26, 4.26 and 4.30 s |
| Back in sync after the link returns | 11, 12 and 22 s | 11, 11 and 12 s |
| Failed operations | 0, 0 and 77,204 | None |

The first rows are from `bench/run.sh --rate 60000 --connections 2000 --duration 20s --warmup 10s`. For the others, `twinkv bench` ran for 50 s, with `twinkv dev link cut` after 12 s.
