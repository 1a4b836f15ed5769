# Repair at real size

## Problem

A node with 267 GB must be rebuilt within 15 minutes, which is 297 MB/s, at a p99 of at most 1.5 times steady. With scatter width 1 every byte
came from the lost node's partner, which also leads twice as many shards. [The third round](#third-round) has the current results.

## Roofline

| Resource | Need | Limit |
|---|---|---|
| A source's one reading goroutine | 297 MB/s alone, 99 as one of three | 110 to 210 MB/s from the page cache |
| A source's disk | The same | 11 to 31 MB/s with one 4 KiB read at a time |
| The link | 198 MB/s for two of three sources | About 750 MB/s of spare budget |
| Each of 28 destinations | 11 MB/s | Paced at 134 MB/s |
| The controller's pacing | Busy sources | 28 × 32 of 1,333 replicas are assigned at once, so it is no limit |

One source cannot reach the target, and three barely can. Destinations were already spread over the site.

## Reading a shard

`BenchmarkScanScatteredShards` has 700-byte values under random keys in 100 blob files. Pebble opens files with `FADV_RANDOM`, and keeps its own
readahead state for only five blob files, so every block was a synchronous read. We now leave the kernel's readahead on. MB/s, alternating, on a busy disk:

| Scan | Before | After |
|---|---|---|
| Every shard, cold | 31, 14, 11 | 101, 118, 139 |
| Every 16th shard, cold | 35, 29, 15 | 73, 18, 25 |
| Every shard, from the page cache | 181, 209, 148 | 152, 165, 111 |

Verify and backup read every shard and gain. The second row shows no reliable gain, and it resembles a source whose data far exceeds its memory.
Fetching a chunk's values file by file, with one read for each, is the next step. It was not built.

## Sources

A fixed third of the shards for each replica would be ruinous on a slow link. The puller instead moves a waiting snapshot from a saturated source
to an idle one, so sources share the work by their speed, with no new message.

`twinkv chaos repair-primary --nodes 16 --gomaxprocs 2 --existing-mb 1200 --rate 16000 --workload reference`, alternating on an otherwise idle
machine with one disk. The second row also shares flushes for 2 s; the two were not measured apart.

| Sources | MB/s | p99 before, ms | p99 during, ms |
|---|---|---|---|
| The partner | 102, 117, 115 | 9.1, 9.4, 6.8 | 36, 26, 29 |
| All three replicas | 239, 238, 265 | 7.4, 6.9, 6.7 | 53, 71, 55 |

The rate includes about a second in which the link budget is being divided. The faster repair costs latency. Here six destinations take 40 MB/s
each, through the disk that all logs sync to, and the sources carry a quarter of all writes.

## What separate machines showed

One run on 60 machines with 2 cores, 5.5 GB a node and 60,000 writes/s reached only 45 MB/s, and p99 rose from 40 ms to between 150 and 370.
The primary machines that we sampled had no idle CPU. We have no profile of a source. Three changes followed, none measured alone:

| Evidence | Change |
|---|---|
| Destinations logged 1 s timeouts of the one source that all of them shared. Each abandons up to 4 MB of requests, which the source still serves | 5 s for a repair |
| Destinations spent 10 to 24% of a core compacting, and under 1% staging chunks. We infer that a flush every 2 s fills level 0 | New replicas share a flush for up to 8 s |
| None directly: the latency throttle lowers only the cross-site rate, which moves work to the partner | It is off in sync mode. A `link_mbit` above the link's real speed is then not corrected |

Peers also kept changing between degraded and not, which delays the handover of leadership to rebuilt replicas. That is unchanged.

## Scatter width

The default is 4. This table is computed, not measured. A second failure matters if it hits a partner during the repair, so the risk is the
number of partners divided by the number of sources.

| Width | Sources | A partner's leaders | Relative risk |
|---|---|---|---|
| 1 | 3 | 2 times | 0.33 |
| 2 | 5 | 1.5 times | 0.40 |
| 4 | 9 | 1.25 times | 0.44 |

Width 4 also costs 4% CPU at all times (write-path.md). It is the option to measure if three sources stay too slow.

Measured later on 60 machines with 4 cores, at 60,000 writes/s, one run each:

| Width | Commit | Lost data | Time | MB/s | Steady p99 | p99 during the repair |
|---|---|---|---|---|---|---|
| 1 | 62fbf3c | 5.4 GB | 44 s | 122 | 27 ms | 24 to 36 ms |
| 4 | acc033f | 5.2 GB | 22 s | 238 | 22 ms | 25 to 37 ms |

In both runs the first 9 to 11 s completed under 10% of the replicas, probably because they share a flush for 8 s, so a longer repair should be faster than these
rates. At width 1 the reading goroutine of each source was busy 58 to 77% of the time. On the one that we examined, 40% of that was `calloc` for blob blocks
that enter the block cache.
A cluster keeps the width that it was created with.

## Second round

| Problem | Change | Result |
|---|---|---|
| Three quarters of a scan were in the block cache and the reads that fill it | One blob fetcher for each file, with its own buffers. Pebble has no such option, so two of its fields are read by reflection | `BenchmarkScanScatteredShards` from the page cache: 220 to 687 MB/s, one run each on a busy machine |
| Consecutive shards have the same partner, so by calculation the first plan left one of four idle | Plans visit shards with a stride | Not measured alone |
| The controller assigns no further replica while the first 32 wait for their flush | It starts at 16 replicas and 32 MiB | Not measured alone |
| 28 pullers have no common limit | Sources divide one total rate by the number of sources that each request names. A fixed rate for each source would suit only one width | The rates below |
| One disk read at a time | Two read queues | Not measured alone |

Fetching a chunk's values in file order through Pebble's own fetcher was rejected: by the profile it saves a fifth, and still fills the cache.

On 60 machines at a total of 600 MB/s (commit 1f73192), 98% of 5.4 GB were rebuilt in 12 s, but p99 rose from 25 ms to 463 in the worst second. The last 27 replicas took 8 s more,
probably because their node [had declared itself slow](#a-slow-destination). A trace and profiles on 20 machines showed these causes of the latency:

| Cause | Change |
|---|---|
| A commit allocated the write buffer's next 96 MiB under its mutex, for 0.5 s | The flush allocates it beforehand |
| Nothing kept pulls from outrunning a flush, and all writes then wait (found by reading) | Pulling pauses while the buffer is full |
| Each probe estimated a shard's size on the apply queue: 1.4 s on the sources together | The read queue does it |

The total rate is now 420 MB/s. These runs had 10 + 10 machines with 4 cores, less those already lost, 6,667 shards, and `payment-lifecycle` at 2,000 writes/s for each primary node. One run each:

| Lost node | Total rate, MB/s | Each destination | Result | p99 before and during, ms | Worst second |
|---|---|---|---|---|---|
| Primary, before these three changes | 600 | 67 | 5.7 GB in 15 s | 31, 250 | 708 ms |
| Primary | 140 | 18 | 84% in 44 s | 24, 33 | 112 ms |
| Secondary | 420 | 47 | 6.8 GB in 19 s, read from disk | 17, 33 | 43 ms |

Sizes are those of the lost directory, with its log. With 30 nodes in a site a destination takes 15 MB/s, as in the second row, and nine nodes send as in the third. Here nearly every node did both.
The latency target on 60 machines is not shown by these runs. `twinkv verify` matched all replicas afterwards.

## Third round

Commit 2f66a85 on 60 machines with 4 cores, at 60,000 writes/s, met the latency target only for a secondary node:

| Lost node | Result | p99 before and during, ms |
|---|---|---|
| Primary | 5.4 GB in 18.5 s | 35, 57 |
| Primary | 5.9 GB in about 20 s | 25, 61 |
| Primary | 6.3 GB in about 24 s | 25, 45 |
| Secondary | 5.6 GB in 18 s | 28, 33 |

The four partners used 1.5 cores against 0.75 elsewhere, and read 75 to 107 MB/s each. The cause, found by reading: the link budget followed each node's
backlog at its last report. A node offloads two snapshots at a time, so that is often zero, and it then got 2% of an equal share.

One run each. p99 is the median over seconds and clients. The first four rows are successive losses in one cluster, at 2,000 writes/s for each primary node.
The others are successive losses in another, at 60,000. Machines differ in speed by up to a factor of 2, and a slow partner dominates a run.

| Variant; all divide the budget by the number of replicas | A partner sends, MB/s | Result | p99 before and during, ms |
|---|---|---|---|
| Nothing else | 50 | 6.3 GB in 17 s | 24, 41 |
| `GOMAXPROCS=8` | 45 | 6.6 GB in 20 s | 28, 54 |
| That, and readers at nice 19 | 35 | 7.6 GB in 24 s | 23, 43 |
| Each shard from a fixed secondary replica | About 0 | A third unfinished after 24 s; one source had far more than its share | 18, 25 |
| Partners send the remainder of 420 MB/s | 26 | 6.1 GB in 14 s | 29, 51 |
| **The remainder of 360 MB/s**, which was chosen | 20 | 6.6 GB in 19 s | 27, 35 |
| The same; the lost node held only 572 replicas | | 8 s | 24, 32 |
| The same; a secondary node | | 6.4 GB in about 22 s | 28, 34 |

Most late writes were on the partners even at 50 MB/s, and neither scheduling change helped, so the work has to leave them. A fixed lower rate for them would
prolong a repair over a slow link. With the remainder they return to the full rate by themselves. The worst second, early in the repair, still has a p99 of 51 to 67 ms.

Not measured: handing over the partners' leaderships (they must keep the lost node's shards, which have 7% of all writes), larger reads, and ordinary system calls for reads.

## A slow destination

On 60 machines every repair stalled with 32 replicas left, for as long as one primary node was slow. That is `MaxIncomingCount`: the controller assigned
them to that node, and leaders added no member on a degraded store. `slow_destination_test.go` reproduces it in both sites, also for a drain and a rebalance.
All eight cases timed out before these changes:

| Change | Reason |
|---|---|
| A slow store is added as a learner, but a stopping one is not | It may be the only destination, or become slow after the assignment |
| A slow learner takes the vote of a drained voter | By their ranks, the drained node would keep its vote indefinitely |
| Nodes report slowness, and a repair uses a slow node last | Separate racks still take precedence. A mere preference would assign it 32 replicas whenever the others are at their limit |
| Balancing omits slow nodes from its destinations and its mean | The former holder would keep the vote, so the move would only add a fifth member |

The last effect remains for a move whose destination becomes slow after the assignment. It lasts until that node recovers. Reassigning such replicas was not built.

On six real storage processes with 512 almost empty shards, the only destination for many shards was stopped for 60 of every 70 ms and stayed slow.
The repair of 342 replicas ended within 8 s of the kill, with `repair_after` at 3 s, and `twinkv verify` matched all replicas. That is one run. It was not repeated on 60 machines.

## Ingesting sorted files

Not built. In one profile of a destination, staging and memtable insertion took 0.8 s, flushes 0.6 s and compactions 1.8 s of 4.7 s. Ingestion would
save the first two, but an ingested table holds its values inline until a compaction rewrites them. Fewer flushes address the largest part.

## Progress

Status used to count replicas without a node, and fell silent once all were assigned. Balancing started at that moment too, which made our first
measurement end early and report 419 MB/s. Both now wait for the last copy.
A small repair still ended after an implausible 0.43 s. A new replica counts as current until its transfer starts, so the count must now stay at zero
for 750 ms. The rates above precede that change.

A second loss during a repair showed "about 1h21m59s left" for 20 s of work. The total was the highest remaining count, so the rebuilt count fell to almost zero
while the elapsed time stayed. An increase of the unassigned replicas now raises the total.

## Two more losses

The run that met both targets was not repeated by the next two, in the same cluster with three and then four primary nodes already gone and one slow.

| Applied state | 98% rebuilt after | p99 before | p99 in steps of 2 s |
|---|---|---|---|
| 6.6 GB | 21 s | 26 ms | 101, 62, 66, 43, 37, 41, 39, 37, 31, 29 |
| 7.0 GB, killed during a rebalancing | 23 s | 30 ms | 65, 193, 889, 73, 44, 68, 77, 65, 38, 38, 33 |

The first 6 s are the worst in both, before any replica has been installed. A repair of 267 GB would spend 99% of its time in the later state. The start was not profiled.
