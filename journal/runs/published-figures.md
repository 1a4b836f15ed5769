# Published figures, with their commits

These are the full tables behind the manual's [Performance](../../docs/using/performance.md) page, as they stood while cluster version 5 was being built. They keep the commit of each run,
the comparisons with earlier releases, and the targets of cluster version 3. Seven-digit commits are builds of cluster version 3, unless the text says otherwise.

The *reference run* is 60 storage nodes, 20,000 shards, a 1.5 ms round trip, real syncs, 2,000 client connections, and an open loop of 60,000 writes/s
of 700 bytes with skewed keys. Latency counts from each request's scheduled start. The *floor* is the least time that such a write can take: a round trip
from the client, one to the other site, and one durable write while as many writers share the disk.

*Version 2* is an earlier release (cluster version 2, commit 1cd1ebb), which had another storage engine. A figure marked so was not repeated on the current code.
Most figures from Targets on were measured before cluster version 4. The build named 021af8f is that commit before its last rebase.
bench/README.md has the commands. The journal has [every current run](version-3-runs.md) and
[those of version 2](version-2-figures.md). Other figures are in Fault scenarios and API.

## Stalls

`bench/link-stalls.sh --rate 60000 --connections 2000` ran the reference load on a quiet 32-core machine, three times alternately with version 4. No write failed, and no drop changed the mode.

| Longest stall | Version 4 | Version 5 | Target |
|---|---|---|---|
| The link is cut | 4.24, 4.35 and 4.42 s | 3.39, 3.51 and 3.52 s | 3.5 s |
| It drops for 3 s, 12 times | 3.69 to 4.87 s | 3.68 to 4.13 s | 3.3 s |
| A node goes silent, 7 s after a drop | 0.72, 0.74 and 0.91 s | 0.65, 0.68 and 0.77 s | 0.35 s |

With 8 nodes at 500 writes/s and 1% of packet loss, 100 drops of 3 s changed no mode either, in one run.

## CPU and large clusters

`DURATION=36s TIMEOUT=39 bench/large-cluster.sh` runs 240 nodes, 80,000 shards and 60,000 writes/s on one idle AMD EPYC machine with 32 cores, and cuts the link for 15 s. The builds alternated, three runs each.
Stalls include the backlog of the load generator, which shares the cores.

| | Version 4 | Version 5 (434c7867) | Target |
|---|---|---|---|
| Idle CPU of the nodes, in cores | 8.0, 6.3 and 5.6 | 5.5, 5.7 and 5.3 | 2: missed |
| Writes/s | 26,000, 30,000 and 33,000 | 35,000, 36,000 and 42,000 | 54,000: missed |
| Longest stall | 22, 21 and 20 s | 16, 15 and 12 s | 10 s: missed |
| Failed writes | 0, 770 and 79 | None | |

That build lacks the later changes that batch more on contended processors. With a quarter of the cluster and its load on 5 cores, they raised the rate from 59 to 91% and cut the stall from 17 to 7 s, in one run each.
The full cluster does not confirm that gain: three later runs of 3794b442 alone reached 25,000, 35,000 and 45,000 writes/s, with stalls of 24, 16 and 11 s, 10.6, 5.8 and 5.2 idle cores, and no failed write.
The host withheld 241, 143 and 37 s of CPU in those runs.

For the server CPU at the peak, 4 nodes of each version and their load generators ran at the same time on 8 cores of a busy Xeon machine, three times. Only the ratios carry over.

| 20,000 shards, 256 bytes | Version 4 | Version 5 (ea62b9f8) | Target |
|---|---|---|---|
| A write | 48, 49 and 48 µs | 45, 49 and 46 µs | 30 µs: missed |
| A get | 17, 16 and 17 µs | 9.9, 10.1 and 9.9 µs | 6 µs; 8.0 in one run alone: missed |

Two primary nodes with 8 cores each took 331,000 writes/s in one run of `bench/targets.sh two-primaries` on the idle machine, against a target of 400,000. In a second run some writes failed.
On the 8 busy cores, the peak is 2.1 times that of the first working commit, 3a9764a, in one run. The journal has the profiles of [overload and idle nodes](../design/overload-feedback.md), and of
[writes and gets](../design/node-cpu.md).

## Transfers

`DURATION=10s WARMUP=4s bench/transfers.sh` runs transfers across shards on 8 nodes with 20,000 shards, on a quiet 32-core machine. One account has 45% of the debits.
These are three runs of commit 207a5433. Every total was conserved, and no answer was wrong. Earlier profiles showed the event loops of the four leading nodes as the limit.

| Measurement | Target | Result | |
|---|---|---|---|
| p50 at 500/s | 1.3 times a put | 3.8 to 4.0 ms, against 2.6 to 2.7: 1.44 to 1.48 times | Missed |
| Peak with 2,400 in flight and no link delay | 120,000/s at a p50 of 20 ms | 81,000, 97,000 and 89,000/s, at 27, 23 and 25 ms | Missed |
| An open loop of 100,000/s | All, with a p99 of 50 ms | 73,000, 65,000 and 58,000/s, with a p99 of 1.8 to 4.8 s; 153,000 to 221,000 failed | Missed |
| The rate against evenly used accounts; commit 4a19443e | 80% | 92 to 102% | Met |
| A settlement of 2,000 accounts beside 30,000/s; 4a19443e | 1 s; no failed transfer | At most 54 ms; none failed | Met |
| The hot account's leader dies at 30,000/s; 4a19443e | Stall of 0.5 s | 0.39 to 0.50 s | Met |

**Keep the offered rate below the peak.** The open loop completed 65 to 90% of it, and on a machine that was short of processor time as little as 18%.

Single-shard writes show no cost of these transactions, but the runs vary by more than the target of 3%. `bench/run.sh --rate 60000 --connections 2000 --duration 18s --warmup 6s` alternated between the
commits on that machine, and no write failed.

| Reference run | Before transactions across shards (6eb37e5e) | 207a5433 |
|---|---|---|
| Write p50 | 8.3, 11.5 and 9.8 ms | 8.1, 12.0 and 9.1 ms |
| Write p99 | 18.0, 23.3 and 20.7 ms | 20.4, 33.9 and 21.2 ms |
| Server CPU per write | 204, 189 and 184 µs | 189, 194 and 190 µs |

## The national run

120 virtual machines with 4 cores and 40,000 shards were offered 500,000 conditional writes/s through a node failure, three link drops of 3 s, a cut of 120 s and the loss of the primary site.
**Both runs missed the targets for failures, latency and stalls.** The hosts withheld up to 3 of a machine's 4 cores, tunnels took another, and the drops were accurate only to about 1 s.
The second run had other machines, some of them older, so the two do not compare. The journal has [each phase](national.md).

| | Target | First run (78d99af3) | Second run (d72c37b4) |
|---|---|---|---|
| Failed writes before the site loss | None | About 46,000, most of them after the drops | About 4,000/s in sync; 1.4 million in 3 later minutes, most at one overloaded client |
| Write p99 in sync | 50 ms | 59 to 80 ms | 270 to 530 ms |
| During the cut; in catch-up | 1.3 times that | 52 to 215 ms; 63 to 169 ms | 88 to 320 ms; 74 to 200 ms |
| Longest write in sync; at a drop; at the cut | 0.5; 3.3; 3.5 s | 2.3; 6.2; 4.0 s, and 10.2 s at one client | Not recorded |
| The full rate after the promotion | Within 60 s | 10 s after the site loss; 409,395 writes failed | Missed: `dr promote` took 83 s |
| Transfers from one client, without the other load | 100,000/s with a p99 of 50 ms | Not run | 50,000/s with a p99 of 254 ms. Of 100,000/s, 60,000 completed |

Neither catch-up had ended when the site was lost, so both promotions dropped writes. The second was a consistent one, which exported 4.3 million keys before any shard served.

## A dense node

`bench/dense/run.sh` filled one node with 58 million records, and limited it and its page cache to 2 GiB. It ran in async on a quiet 32-core machine, with its partner's data in a tmpfs.
Runs of commit d563974b alternated with a new node, and each run added data. Each load lasted only 12 to 15 s. No operation failed.

| | New node, 0.7 and 5 GB | Dense node, 52, 55 and 60 GB | Target |
|---|---|---|---|
| Peak writes/s | 209,000 and 151,000 | 197,000, 191,000 and 156,000 | 80%: 94, 91 and 74% of the new node's first run |
| Write p99 at 4,000/s | 2.9 and 3.3 ms | 3.1, 4.4 and 4.9 ms | 1.3 times: 1.1, 1.5 and 1.7 times that run; missed |
| Restart after SIGKILL | 2.3 and 2.8 s | 3.0, 4.0 and 3.4 s | 10 s: met |
| Cold get p99 | 1.8 and 2.0 ms | 5.2, 6.4 and 1.7 ms | |

A backup of the dense node's cluster wrote 320 to 340 MB/s in its first 15 s. One repair from it copied 64 MB/s in its first minute. The journal has [both series of runs](../design/dense-nodes.md).

## Targets

| Faults | Target | Result | |
|---|---|---|---|
| Outage run | No failed write | None in three runs | Met |
| | Sync within 45 s of the heal | 46, 52 and 58 s | Missed |
| | Stall of 4.3 s at the cut, and 0.5 s otherwise | 4.21 to 4.33 s; 0.6 to 1.3 s | Missed once by 0.03 s; missed |
| | p99 in async and catch-up of 1.3 times sync, and never 2 times | 1.6 to 1.9 and 2.8 to 4.8 times | Missed |
| A backlog of 300 GB, on 168 machines | Sync within 10 minutes, at 1.3 times the p99 | 328 GB in 7.6 minutes, at 1.04 times | Met in one run |
| 30 link drops of 3 s | No failed write; no mode change | Neither | Met |
| A node with delay, loss, a slow disk or a starved CPU | p99 within 1.5 times steady after 3 s; no failed write | At most 1.1 times; none failed | Met |
| A node goes silent | Stall of 0.35 s | 0.32, 0.38 and 0.63 s | Missed in two of three |
| Aged run | p99 of 2 times the floor's and 1.3 times the first minute's; stalls of 250 ms | 2.1 and 0.9 times; 0.81 s | Missed; met; missed |
| | p99 in catch-up of 1.3 times sync | 1.7 times | Missed |
| A mode switch and a promotion in `chaos client-storm` | Normal within 1 s; no failed get | 5,000 TLS clients: longest get 49 and 212 ms; none failed. On 8 busy cores, gets failed after the promotion | Met on 32 cores |
| Three times the peak on 60 nodes of one machine | No mode change or false suspicion; 90% of the peak; refusals within 100 ms | No mode change; suspicions in one run of three; 59 to 135%; 58 to 372 ms | Missed, except for the mode |
| The same behind a saturated link | The same | None; 114%; 29 ms | Met in one run |
| A flood of reads | No failed write; 90% of the read peak | None; 83 to 106% | Met; missed in one run of three |
| Six 8-core machines, one dead | p99 of 2 times the floor's; no refusal | 4 and 67 times; 1 and 4% refused | Missed |

| Throughput and cost | Target | Result | |
|---|---|---|---|
| Server CPU per write in the reference run | 130 µs | 189 to 194 µs | Missed |
| Peak against Dragonboat's best | 2 times | 1.2 times | Missed |
| `payment-retention` | 2.5 times version 2 | 2.1 times, limited by the disk | Missed |
| 30 minutes at 70% of the peak, with an outage | No engine stall; 1.5 times live data, history and backlog on disk | None under load; 1.5 to 1.6 times at the heal, and 4.2 in sync. 10% of the operations were refused | Missed |
| `payment-expiry` | 90% of the rate without removal | 47 and 96% | Missed |
| CPU and disk bytes per write at the peak | 40 µs and 1.8 KB | 36 to 43 µs and 1.9 to 2.0 KB | Missed |
| `heavy-deletes` | 3 times version 2 | 2.4 times | Missed |
| Three-key transactions | 2 times version 2 | 1.96 times | Missed |
| Reads, 90% of 200,000 operations/s | p50 of 0.8 ms; no slower than version 2 | 1.2 to 1.4 ms against 1.3 to 1.5; p99 is 3 times as high | Missed; met for p50 |
| Restore; backup | No slower than version 2 | 0.66 times its duration; 1.1 times, warm or cold | Met; missed |
| Scans of 1,000 keys; of all keys | No slower than version 2 | 0.8 to 1.2 and 0.8 times its duration | About equal; met |
| A snapshot scan after an hour of overwrites; the head of a queue | 3 times a plain page | Up to 1.7 times; 2.4 to 2.9 times in the median | Met on a busy machine |
| Repair; rejoin | No slower than version 2 | The same duration, but twice the write p99 during a repair | Met for the duration |
| A store with 380 million keys | No slower than version 2; restart within 10 s; memory within its budget | The same rate; it opens in 1.6 s; 1,488 of 1,792 MiB | Met |
| | 70% of the rate at 1 million keys | 56 to 62% on a busy machine | Missed |
| gRPC and HTTP, direct and through a proxy | 60,000 writes/s in an open loop | Held, with no failure | Met |
| | 1.3 times the Go client's p99; 2 times version 2's peak | gRPC 1.6 to 1.9 times, HTTP 2.2 to 2.7; 1.1 to 1.6 times | Missed |
| Scale-out, 12 to 60 nodes | 90% of linear | 86% | Missed |

The p99 beside a backup was 2.5 times the steady one, against a target of 1.5. Beside the largest requests and a scan it was up to 1.2 times. That is one run on a busy machine.

## Separate machines

Virtual machines with 2 cores, one storage node each and default settings. Each 4-core client machine sends about 6,000 `payment-lifecycle` writes/s.
Where 8 + 8 nodes stand in for 60, each has the same load and replicas. A p99 is the median of one-second values, each the median of the clients.

The machines share hosts, and their processors vary by up to a factor of 2. Their traffic passes through tunnels on their own cores, so every hop has a round trip of about 3 ms.
On a primary machine the node uses 0.4 cores in sync and 0.6 in catch-up, and the tunnels and the kernel another 0.6 to 0.75. The host withholds 0.1 to 0.2.

### Outage run

60 nodes take 60,000 writes/s for 8 minutes in sync. Then the link is cut for 200 s. A primary node is killed 50 s into the cut, and restarts 30 s later.
Each run had new machines and a checked history, with no failed write and no wrong answer.

| Commit | p99 in sync | Async | Catch-up | Stall at the cut | Longest other stall | Heal to sync | Writes in sync |
|---|---|---|---|---|---|---|---|
| f05004a | 27 ms | 50 ms | 130 ms | 4.26 s | 0.60 s | 46 s | 69% |
| 1ffb1a3 | 35 ms | 56 ms | 103 ms | 4.21 s | 1.28 s | 52 s | 68% |
| 1ffb1a3 | 30 ms | 52 ms | 85 ms | 4.33 s | 0.85 s | 58 s | 67% |

The median write takes 9 to 10 ms in sync, and about 300 µs of server CPU in sync and async. In the last two runs, the floor's p99 was 25 and 15 ms in sync, and 42 and 30 ms in catch-up.

### Catch-up

**On nodes with one core, a catch-up raises the p99 by 1.4 to 1.8 times.** Six such nodes shared one AMD EPYC machine and its disk, with 2,000 shards and a cut of 60 s. `payment-lifecycle` ran at
30,000 operations/s, half of version 4's peak. The builds alternated, three runs each. A run of version 4 ended 10 s after the heal, and one of version 5 in sync or after 28 s. No operation failed.

| | Version 4 | Version 5 (b846ca6e) |
|---|---|---|
| Write p99 in sync | 35, 18 and 18 ms | 18, 17 and 12 ms |
| In async | 79, 41 and 28 ms | 15, 16 and 7 ms |
| In catch-up | 252, 177 and 99 ms | 25, 29 and 19 ms |
| Its ratio to sync; the target is 1.3, and the promise 2 | 7.3, 9.8 and 5.4 | 1.4, 1.8 and 1.6 |
| That ratio in the worst 10 s; the target is 1.5 | The same | 1.6, 3.3 and 5.9 |
| Longest write at the cut | 4.3, 4.0 and 4.0 s | 3.3, 3.4 and 3.3 s |
| Heal to sync; the target is 20 s | 39 s or more in earlier runs | 23, 23 and over 28 s |
| Cores of a primary node in sync, async and catch-up | About 0.68, 0.87 and 0.94 | About 0.71, 0.90 and 0.91 |

[Garbage collections](../design/isolation.md) cause most of the worst seconds. A backlog that was 20 minutes old had a ratio of 2.0 and took 45 s, in one run on tmpfs and a busy machine.
An earlier build (378db26) had a ratio of 6.6 at 80% of the peak, and 9.3 with 8,000 shards, and was not in sync after 45 s. Those two runs have not been repeated.

Each write crosses the link once: 369 bytes for a value of 256, and 813 for one of 700. Version 4 sends 724 and 1,610.

**With spare CPU.** One run of c69c36d had 20,000 shards and 60,000 writes/s on a link of 10 Gbit/s. The disks required 96 primary machines with 4 cores and 72 secondary ones with 2, so a primary node had a third
of its usual load. A second load created 412 million records in the 6 minutes of the outage; its last part overlapped the catch-up.

| Measurement | Result |
|---|---|
| Backlog | 328 GB |
| Heal to sync | 458 s, at the link budget |
| Write p99 in sync; in catch-up; in its worst 10 s | 25 ms; 26 ms; 31 ms |
| Longest write in catch-up; in the 35 s after it | 1.2 s; 2.0 s |
| Refused operations | None in catch-up; 2,694 while the second load ran at its peak |

The cleaner had not yet sorted so young a backlog by shard, as it does after 12 minutes.

### Faults

8 + 8 nodes, one run of 2e0eee7, with a steady p99 of 26 ms. Each fault lasts 15 to 20 s. No write failed, and all were in sync.

| Fault | Longest write | p99 after the first 3 s |
|---|---|---|
| A primary node has 80 ms of delay | 0.32 s | 19 ms |
| A secondary node has 80 ms of delay | 0.11 s | 26 ms |
| A primary node loses 5% of its packets | 0.46 s | 24 ms |
| Its disk completes 50 requests a second | 0.09 s | 20 ms |
| It shares its cores with 16 busy processes | 0.87 s | 24 ms |
| It goes silent; three nodes in turn | 0.38, 0.32 and 0.63 s | 27, 23 and 40 ms |

nftables dropped the link's packets 30 times for 3.0 s, once a minute. On 4 + 4 nodes of 5cb563c the stalls lasted 3.4 to 3.9 s, and on 8 + 8 nodes of e368c9d 3.5 to 4.6 s.
None of their 44 million writes failed, and all were in sync.

In version 2, a promotion served again 3.6 to 8.4 s after the primary site lost power, with no acknowledged write lost.

### Six machines

Six 8-core machines take all 20,000 shards and 60,000 writes/s. They cannot lose a node at that rate, because the event loop of each remaining primary node then needs a whole core.

| Commit | p99 with all nodes | With one dead | The floor's then | Refused as overloaded then | Longest write |
|---|---|---|---|---|---|
| c69c36d | 63 ms | 154 ms | About 35 ms | 1% | 3.3 s |
| 2e0eee7, on machines that also refused writes in the first 10 s | 79 ms | 1,389 ms | 21 ms | 4% | 4.8 s |

### A long outage near the peak

4 + 4 nodes of 5cb563c sustain 46,000 `payment-retention` operations/s in sync, with 1 million records and 60 s of history. One run held 70% of that for 30 minutes, with the link cut from the 5th to the 15th.
That is too much for two cores, so plan for the capacity in catch-up, which was 25,000 operations/s.

| Phase | Write p99 | Refused as overloaded | Disk space of a primary node at its end |
|---|---|---|---|
| Sync | 0.28 s | 0.7% | 3.3 to 3.8 GB |
| Async | 0.68 s | 3% | 10.8 to 12.0 GB, for 7.4 GB of live data, history and backlog, with that of its third voters |
| Catch-up | 0.9 s | 18% | Up to 20 GB |

The backlog had fallen by about 70% when the load ended, and sync returned 54 s later. In those seconds, two secondary nodes logged that their write buffer was full.

### Scale

| Storage nodes, commit 021af8f | 12 (two runs) | 60 (three runs) |
|---|---|---|
| Peak `reference` writes/s over 15 s, with 1,365 in flight for each primary node | 108,000 and 124,000 | 481,000 to 503,000 |

### Aged run

8 + 8 nodes of 04c9db8 ran 16,000 writes/s for 30 minutes, with a link cut of 2 minutes in the 24th. Each had 2.1 GB of memory and a 512 MiB cache, and its data grew from 10 to 18 GB. No write failed.

| Measurement | Result |
|---|---|
| Write p99 in the first minute; in sync after it; the floor's | 28 ms; 26 ms; 12 ms |
| Longest write in sync | 0.81 s |
| p99 in async; in catch-up | 31 ms; 44 ms |
| Heal to sync | 32 s |

## One machine

A virtual machine with 32 AMD EPYC cores and one virtio disk runs every process, the link emulator and the load generator. Its host has other tenants.
The table has the ranges of three runs, alternately with version 2, each with its default settings and `make build`. Unless a row says otherwise, a run lasts 7 to 10 s on a new store.
No run has a wrong value, a failed operation or a write outside sync.
The first four measurements have 8 nodes, and the first three are of debbd88. `transactions` and `heavy-deletes` have two runs of each version.

The disk writes 2.4 GB/s for 5 s, and then 0.52 GB/s, so short runs overstate a sustained rate. `payment-retention` [saturates it](../design/peak-throughput.md#the-limit-of-payment-retention).

| Measurement of `bench/targets.sh`, commit | | Current | Version 2 | Ratio of medians |
|---|---|---|---|---|
| `peak`: 20,000 shards, 256 bytes, 13 s | Writes/s | 442,000 to 548,000 | Not run on 8 nodes | |
| | Server CPU per write | 36 to 43 µs | | |
| | Disk bytes per write | 1.9 to 2.0 KB | | |
| `transactions` | Transactions/s | 213,000 and 266,000 | 109,000 and 135,000 | 1.96 |
| `heavy-deletes`, seconds 28 to 36 | Writes/s | 361,000 and 350,000 | 151,000 and 149,000 | 2.37 |
| | Server CPU per write | 47 and 39 µs | 114 and 110 µs | 0.38 |
| `payment-retention`, 200,000 records and 10 s of history, seconds 30 to 60; df149a4 | Writes/s | 157,000 to 186,000 | 79,000 to 84,000 | 2.14 |
| | Server CPU per operation | 80 to 85 µs | 180 to 221 µs | 0.46 |
| | Disk bytes per operation | 4.5 to 4.9 KB | 9.0 to 9.4 KB | 0.52 |
| | Read p50 | 23 to 29 ms | 10 to 13 ms | 2.4 |
| `reference`; dbb3d6f | p50 | 7.2 to 8.7 ms | 8.0 to 10.7 ms | 1.02 |
| | p99 | 14 to 50 ms | 25 to 34 ms | 0.61 |
| | Server CPU per write | 176 to 177 µs | 221 to 226 µs | 0.78 |
| `reads`: 8 nodes, 200,000 operations/s; two runs of a prototype of 5ab34e4 | Read p50 | 1.2 to 1.4 ms | 1.3 to 1.5 ms | 0.93 |
| | Read p99 | 20 to 24 ms | 5.6 to 8.1 ms | 3.2 |
| | Server CPU per operation | 35 to 39 µs | 48 to 49 µs | 0.76 |

| `bench/modes.sh`: 6 nodes with 2 cores each, 6,000 writes/s; 924fd8f | Write p99 | Version 2 | Server CPU per write | Version 2 |
|---|---|---|---|---|
| Sync | 4.7 to 5.6 ms | 5.3 to 8.2 ms | 209 to 227 µs | 279 to 309 µs |
| Async | 2.8 to 3.0 ms | 2.5 to 2.6 ms | 236 to 245 µs | 341 to 369 µs |
| Catch-up | 5.2 to 6.9 ms | 5.5 to 6.9 ms | 422 to 430 µs | 563 to 742 µs |

### Peers

All have fsync and no link delay. Dragonboat alternated with twinkv on one machine; etcd was measured beside the first release. Values have 256 bytes unless a row says otherwise.

| System | Writes in flight | Writes/s |
|---|---|---|
| twinkv's `peak`: 4 replicas, state on disk | 65,536 | 442,000 to 548,000 |
| Dragonboat: 20,000 shards, 3 replicas, state in memory | 196,607 | 280,000 and 340,000 |
| | 393,214; no higher count was tried | 404,000 in one run |
| etcd 3.7.4: one group, 3 replicas | 1,024 or 4,096 | 23,000 to 28,000 |
| PostgreSQL 15: inserts of 700 bytes with one synchronous and two asynchronous standbys | 512; no other count was tried | 27,000 in one run |

### Expiry

At the peak of 8 nodes with a `ttl` of 5 s, seconds 15 to 22 of two runs of debbd88: `payment-expiry` completed 47,000 and 110,000 writes/s, and `payment-lifecycle` 101,000 and 114,000.
At the peak of dbb3d6f on 8 cores, a key expired at most 11 s late.

### gRPC and HTTP

`SHARD_COUNT=1024 bench/interfaces.sh` on 6779fa6, three runs: 4 nodes, 4 proxies and the load generator on the same 32 cores, with 256-byte puts. The peak is with
`CONCURRENCY=4096 DURATION_SECONDS=2 WARMUP_SECONDS=1`, and the last column with `RATE=60000 DURATION_SECONDS=3 WARMUP_SECONDS=1.5`. HTTP has 2,048 connections.
Version 2 ran its own HTTP generator, which needs twice the CPU time.

| Interface | Peak writes/s | Version 2 | CPU per write of nodes and proxies | p99 at 60,000/s |
|---|---|---|---|---|
| Go client | 251,000 to 283,000 | 168,000 to 286,000 | 29 to 33 µs | 8.4 to 16 ms |
| gRPC to nodes | 160,000 to 174,000 | 127,000 to 152,000 | 82 to 88 µs | 14 to 16 ms |
| gRPC to proxies | 155,000 to 170,000 | 114,000 to 143,000 | 81 to 84 µs | 15 to 21 ms |
| HTTP to nodes | 129,000 to 134,000 | 76,000 to 94,000 | 104 to 109 µs | 24 to 27 ms |
| HTTP to proxies | 121,000 to 131,000 | 68,000 to 98,000 | 103 to 107 µs | 20 to 28 ms |

### Counters and scans

`bench/scan.sh` shortly before 5ab34e4: ordered scans without a tag on 8 nodes with 20,000 shards, in three alternating runs. Two runs of version 2 and one of the current code
had contention on the host, so compare the lower ends.

| Scan | Current | Version 2 |
|---|---|---|
| 1,000 keys | 35 to 38 ms | 31 to 75 ms |
| The same, with keys in every flush | 32 to 41 ms | 42 to 68 ms |
| At a snapshot | 71 to 87 ms | 101 to 127 ms |
| Beside 60,000 writes/s; dbb3d6f | 43 to 44 ms | 34 to 43 ms |
| 902,000 keys | 1.3 to 1.7 s | 1.9 to 2.7 s |

Version 2 served 31,300 conditional debits a second on one account with a p50 of 3.7 ms, and 280,000 at its peak.

### One store with 380 million keys

`bench/store` at 021af8f, two alternating runs on 8 cores with the default cache. The old keys have empty values, and their files fit in the kernel's page cache.

| Measurement | Current | Version 2 |
|---|---|---|
| Put-if-absent with random IDs and 5% reads, with a warm cache | 100,000 and 129,000/s | 96,000 and 127,000/s |
| The same with 1 million keys | 148,000 and 257,000/s | 148,000 and 149,000/s |
| Opening the store | 1.6 and 1.2 s | 0.08 and 40 s |
| Resident memory; the budget is 1,792 MiB | 1,488 and 1,428 MiB | 1,642 and 1,637 MiB |
| Size on disk | 11 GiB | 7.1 GiB |

### Backup, restore and verify

`bench/backup.sh 256 1000000 0`: 700 MB of incompressible values on 8 idle nodes. All values are still in the log, and the nodes and the command share one disk.
*Cold* means that the nodes' files were removed from the page cache. Three alternating runs of e5167e7.

| Command | Current | Version 2 |
|---|---|---|
| `backup`, cold | 1.9 to 2.1 s | 1.6 to 1.8 s |
| `backup`, warm | 1.3 s | 1.1 to 1.3 s |
| `backup verify` | 0.38 to 0.47 s | 0.32 to 0.37 s |
| `verify`, cold | 1.7 s | 1.3 to 1.4 s |
| `verify`, warm | 0.55 to 0.58 s | 0.35 to 0.46 s |
| `restore` | 3.8 to 4.5 s | 5.4 to 6.1 s |

New values are cold until they are read, whereas version 2 had them cached. Values older than about 70 minutes are grouped by shard: one thread reads single shards of
those cold at 330 to 360 MB/s, against 70 from the log and 84 to 96 in version 2 (`go test ./internal/storage/engine -run '^$' -bench Scattered`).

By calculation, a link of 10 Gbit/s limits a restore to 1,250 MB/s in all. That is 83 MB/s for each of 60 nodes.
In version 2, a backup beside the load raised write p99 1.4 to 1.5 times and copied about 20 MB/s from each node. An incremental backup transferred 1.0 times the changed bytes.

### Repair and rejoin

`twinkv chaos repair-primary rejoin-incremental --existing-mb 1000 --ignore-targets` on e5167e7, three alternating runs. All 8 nodes share 32 cores and one disk, so only the ratios carry over to separate machines.
At this size both versions miss the scenarios' targets for the rate, the p99 and the link bytes.

| Measurement | Current | Version 2 |
|---|---|---|
| Rate of a repair | 138 to 144 MB/s | 138 to 144 MB/s |
| Write p99 meanwhile, against 4 to 6 ms before | 37 to 41 ms | 18 to 23 ms |
| Rejoin with 3 MB of changes | 6.1 to 6.3 s | 6.3 to 6.5 s |
| Bytes on the link | 5.1 to 5.2 MB | 4.8 to 4.9 MB |

Version 2 rebuilt a lost node at about 300 MB/s on 60 separate 4-core machines under the reference load, at 1.2 to 2.2 times the steady p99.
An old primary site with 83 GB of data rejoined in 158 s, and sent 1.16 times the changes over the link.

### Consistent promotion

`go test ./test/e2e/removal -run '^$' -bench Removal -benchtime 1x -timeout 30m` removes writes from one of 16 shards on 8 nodes.
Each write has its own request ID, and the largest cases need 35 GB of disk. The nodes have two apply workers and a 64 MiB cache, so their
memory budget is 592 MiB. Each figure is the worst of three runs of commit b12471a9 on a busy 32-core machine, with the 1 MB cases reduced to 500 keys.

| Removed writes | Dry run | That shard serves after | `dr promote` exits after | Longest stall of another shard | Peak memory of a node | Of `dr promote` |
|---|---|---|---|---|---|---|
| 250,000 overwrites of 100 bytes | 3.6 s | 4.6 s | 8.1 s | 0.9 s | 477 MiB | 55 MiB |
| Inserts of 500 MB, in values of 1 MB | 0.5 s | 0.4 s | 4.7 s | 0.4 s | 301 MiB | 99 MiB |
| Deletes of 500 MB | 0.1 s | 0.2 s | 0.1 s | 0.2 s | 266 MiB | 49 MiB |

With `-bench ManyShards`, which removes a write from each of 16,667 of 20,000 shards, all serve after 3.3 s.
Both stalls count from the start of `dr promote`. A node's peak includes the load before it.

### Applying an export

`go test ./test/e2e/runbook -run '^$' -bench Apply -benchtime 1x` applies 1,000,000 dropped payments to 20,000 shards, beside 5,000 requests/s. Each has two additions and a record of 300 bytes.
With the promoted site and the command on 16 cores of a shared machine, three runs reached 37,000 to 39,200 transactions/s, and the command used up to 331 MiB.
The other writes had a p99 of 68 to 77 ms. Transactions across shards are several times slower.

## Capacity plan for 4 TB

This is a projection. The largest measured data set was the 328 GB of the catch-up run, spread over 168 machines.
The largest node held 62 GB with 2 GiB of memory, a quarter of the 267 GB below.

| Resource of each of 60 nodes | Calculation | Plan |
|---|---|---|
| Disk space | 4 TB × 4 replicas / 60 = 267 GB, × 1.6 for keys, request IDs and overwritten values, plus a 64 GiB archive, plus 7% for the replicas of lost nodes | 1 TB, about half used |
| Disk speed at 60,000 writes/s | The outage run writes 11 MiB/s in sync, 16 in async and about 33 on a secondary node in catch-up. Merging and cleaning at this size add to it | An SSD with syncs below 1 ms |
| Memory | The default cache holds the filters of 380 million keys. Further memory serves more reads without the disk | `cache_size = "8GiB"`, 32 GiB of memory |
| CPU | 60,000 writes/s take 0.4 cores, and 0.6 during a catch-up. Two cores do not hold the p99 through an outage | 8 cores |
| Link | 60,000 × 813 bytes = 0.4 Gbit/s | 10 Gbit/s, which clears a 300 GB backlog in under 8 minutes if the nodes keep up |

New records at the peak rate add 106 GB an hour, so the size depends on how soon they are deleted.

## Latency by interface

This was measured on a build of cluster version 3.

Milliseconds for one operation at a time, including encoding and the start of the CLI's process: the median of three runs' p50 from `CALL_COUNT=9 bench/operations.sh`.
Scans, transactions, batches, imports and exports cover three keys. gRPC and HTTP requests enter at a primary node or a proxy.

| Value | Operation | Go client | gRPC | HTTP | gRPC proxy | HTTP proxy | CLI |
|---|---|---|---|---|---|---|---|
| 100 B | get | 0.4 | 0.7 | 0.6 | 1.0 | 0.7 | 15 |
| 100 B | both-sites get | 0.4 | 0.8 | 0.7 | 0.9 | 0.8 | 16 |
| 100 B | tagged scan | 0.5 | 0.9 | 0.7 | 0.9 | 0.8 | 16 |
| 100 B | untagged scan | 4.5 | 5.1 | 5.0 | 5.2 | 4.9 | 20 |
| 100 B | snapshot get | 0.3 | 0.6 | 0.5 | 1.0 | 0.6 | 15 |
| 100 B | export | | | | | | 26 |
| 100 B | put | 2.6 | 2.9 | 2.7 | 2.9 | 2.7 | 18 |
| 100 B | put-if-absent | 2.3 | 2.9 | 2.6 | 2.8 | 2.7 | 19 |
| 100 B | put-if-version | 2.4 | 2.8 | 2.7 | 2.9 | 2.9 | 19 |
| 100 B | delete | 2.3 | 2.9 | 2.8 | 2.9 | 2.9 | 18 |
| 100 B | add and put | 2.4 | 2.9 | 3.0 | 3.0 | 3.0 | 18 |
| 100 B | transaction | 2.4 | 2.8 | 2.9 | 3.1 | 3.2 | 19 |
| 100 B | batch | 2.7 | 3.4 | 3.1 | 3.2 | 3.0 | 20 |
| 100 B | import | | | | | | 19 |
| 1 MiB | get | 2.3 | 4.7 | 2.6 | 4.5 | 3.0 | 20 |
| 1 MiB | both-sites get | 1.7 | 4.0 | 2.6 | 3.9 | 2.7 | 19 |
| 1 MiB | tagged scan | 14 | 16 | 20 | 13 | 23 | 49 |
| 1 MiB | untagged scan | 15 | 20 | 31 | 20 | 32 | 56 |
| 1 MiB | snapshot get | 1.2 | 2.6 | 1.7 | 3.7 | 2.5 | 20 |
| 1 MiB | export | | | | | | 56 |
| 1 MiB | put | 10 | 12 | 11 | 11 | 12 | 28 |
| 1 MiB | put-if-absent | 11 | 11 | 9.6 | 12 | 10 | 27 |
| 1 MiB | put-if-version | 9.6 | 11 | 9.9 | 11 | 10 | 27 |
| 1 MiB | delete | 2.6 | 3.2 | 2.9 | 3.2 | 3.4 | 18 |
| 1 MiB | add and put | 8.5 | 10 | 15 | 11 | 14 | 31 |
| 1 MiB | transaction | 28 | 26 | 40 | 25 | 40 | 63 |
| 1 MiB | batch | 22 | 24 | 33 | 22 | 32 | 58 |
| 1 MiB | import | | | | | | 55 |

The cluster had 8 nodes, 1,024 shards and a 1.5 ms link, and shared 32 otherwise idle cores with the clients. Runs differ by up to a factor of
2.6 for the 1 MiB reads, and 2 elsewhere. An untagged scan takes longer with more shards. JSON carries these random values
in base64, so for large values prefer gRPC, the raw `PUT` and `GET`, or `twinkv get --raw`.

## Fault scenarios on 60 nodes

These runs had `async_after = "4s"`.

60 nodes, 20,000 shards and the load generator share 10 cores of an AMD EPYC virtual machine, and one disk. These are single runs of commit 018400a:

```
twinkv chaos NAME --nodes 60 --shards 20000 --workload reference --rate 10000
```

| Fault | Longest stall | Leaves sync | Failed operations |
|---|---|---|---|
| One node is killed, paused or slow, or its disk hangs, fails or is replaced | 0.13 to 0.69 s | No | None |
| Controllers are killed; rolling restart; switchover; gray link | At most 0.19 s | No | None |
| Every process is down for 1 s, with or without a power loss | 4.2 to 4.8 s | No | None |
| The link is cut, in one direction or for some nodes; the secondary site is lost | 4.2 to 4.6 s | Yes | None |
| The link is down for 3 s, with `--packet-drops --workload mixed --rate 5000` | 3.56 s, which misses the target of 3.5 s | No | None |

A promotion takes 1.0 to 1.2 s.

`overload` pins the servers to half of the cores, and offers three times their measured peak. `read-flood` compares with the peak of reads alone.
With a quarter of a core for each node and one shared disk, `overload` misses targets:

| Run | Goodput of peak | False suspicions | Slowest refusal |
|---|---|---|---|
| `overload --workload reference --duration 6s`, 60 nodes on 16 cores (6779fa6, three runs) | 135, 59 and 68% | 12, 0 and 0 | 372, 58 and 89 ms |
| `overload-link`, 8 nodes (one run on a busy machine) | 114% | None | 29 ms |
| `read-flood`, 8 nodes on 4 cores (6779fa6, three runs) | 106, 91 and 83%; the last fails the scenario | None | Not timed |

No run left sync. The first one had 3,840 writes with an unknown outcome.

## Runs of the independent check

Two runs with 60 storage nodes, 6 controllers and 20,000 shards have no violation. A third, of 257e3e0, was stopped unchecked after 7 minutes because the code had changed.
The README of the check has the commands.

| | One machine | Separate machines |
|---|---|---|
| Commit | d1114de, which lacks one later correction to `dr reconcile apply` | f28903a, before cluster version 4 |
| Servers (AMD EPYC) | 14 shared cores and one disk, with `recover_after = "3s"` | 60 virtual machines of 4 cores, with default settings |
| Other load | None on this cluster | `payment-lifecycle` at 60,000 writes/s, after 9.5 million writes |
| Duration; calls | 31 min; 2.8 million | 7.6 min; 0.68 million |
| Faults | 52 of the 58 scenarios, with 21 promotions | 3 link cuts, 5 power losses of a node, and one of the primary site with a promotion |
| Longest call that P5 covers | 9.5 s | 9.0 s |

The power losses drop unsynced writes in the page cache but keep direct writes, so a separate test covers the sync of the write-ahead log.

## Results of the random tests

| Check | Result |
|---|---|
| The ten random tests | 1 of 10,000 new seeds (1,000 each, from 45000000) fails on commit d1114de: 45000553 has an [unjustified refusal](../bugs/consistent-promotion-refuses-without-missing-write.md), which is a known issue |
| Random recoveries | 16 of 3,000 new seeds (from 96000000) failed on commit 0e2b9e3e. Two showed a both-sites transaction that a promotion removed, which is fixed. Three were errors of the model. [The others](../design/transaction-checks.md#sweeps) are open |
| With transactions across tags | 700 random faults, 300 runs with contention or wide transactions, and 200 forced recoveries passed on earlier commits, and 400 random promotions pass on commit 0e2b9e3e |
| Transfers on real processes | 30 minutes with 113 scenarios, 124,900 acknowledgments of transactions and 7,962 ledger states in snapshots and exports: no violation (commit 68e6d2a5) |
| Fuzzing | 35 targets, at least 3 s each: no failing input |

With `-shards 20000 -chains 48 -link-mbit 130 -outage 10s -catch-up 16s`, on 8 storage nodes of one machine, 20 of 20 runs of commit 5f3bff4 pass:
11 in async and 9 in sync-recover. A run whose catch-up ends before its random time repeats the outage.

| Test | Result |
|---|---|
| The log, cut 100 times while it appends, and creates and recycles segments | Every retained batch replays; 7,861 were acknowledged |
| The engine and its log, cut during and right after the cleaner, and likewise for merges, until ten cuts have interrupted each | Every key has its flushed value, and no file is damaged |
| 4 nodes, 6 controllers and an arbiter, all cut under load, three times in sync and three times in async | All 10,024 acknowledged writes are read back, and the replicas match. The last setting and the state IDs survive, and no process rebuilds |

## The systemd units

All four units were run with systemd 252, in one container, through restarts, kills, a promotion and a failback under load. That did not include a reboot.
