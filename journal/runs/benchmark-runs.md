# Benchmark runs

The single runs, and the comparison with an earlier commit, behind [Performance](../../docs/using/performance.md). A section that names no commit is of 018400a.

## One machine

A virtual machine with 32 AMD EPYC cores and one virtio disk runs every process, the link emulator and the load generator. Its host has other tenants.
The table has the range of three runs of `bench/targets.sh`, alternating with the commit tagged `baseline` (3a9764a), and the ratio of the medians. The reference
run took 30 s and the others 20 s, of which 5 s are warm-up. No run of the current code had a wrong answer, a failed operation or a write outside sync.
Each commit uses its own load generator.

| Measurement | | 018400a | `baseline` | Ratio |
|---|---|---|---|---|
| Floor, 60 writers | p50, p99 | 3.0 to 3.5, 11 to 14 ms | | |
| `reference` | p50 | 7.1 to 13.2 ms | 27 to 69 ms | 0.26 |
| | p99 | 14 to 39 ms | 89 to 322 ms | 0.17 |
| | Server CPU per write | 199 to 217 µs | 361 to 369 µs | 0.54 |
| `peak`: 4 nodes, 20,000 shards, 256 bytes | Writes/s | 227,000 to 239,000 | 117,000 to 132,000 | 1.88 |
| | Server CPU per write | 59 to 65 µs | 96 to 108 µs | 0.61 |
| `peak-tls` | Writes/s | 208,000 to 225,000 | | |
| `peak-200-shards` | Writes/s | 377,000 to 401,000 | | |
| `put-if-absent` | Writes/s | 138,000 to 145,000 | 90,000 to 110,000 | 1.38 |
| `transactions` | Transactions/s | 102,000 to 111,000 | 71,000 to 89,000 | 1.24 |
| `hot-key` | Writes/s | 218,000 to 272,000 | | |
| `hot-key-60-nodes` against `unique-60-nodes` | p99 of the other keys | 16 to 28 ms against 19 to 65 ms | | |
| `reads`: 8 nodes, 200,000 operations/s | Read p50 | 1.5 to 1.6 ms | 2.9 to 7.3 ms | 0.43 |
| | Read p99 | 5.9 to 6.7 ms | 23 to 42 ms | 0.24 |

## Peers

All have 256-byte values, fsync and no link delay, on the same machine. Each ran three times, alternately with twinkv. CPU is that of the servers;
Dragonboat's includes its clients, which run inside them. The mean latency is the writes in flight divided by the throughput.
The host withheld CPU during the first round, which gives the low throughputs of twinkv and Dragonboat. Latencies and ratios are from the medians.

| System | Writes in flight | Writes/s | CPU per write | Mean latency |
|---|---|---|---|---|
| twinkv: 20,000 shards, 4 replicas, state on disk, clients over TCP | 16,384 | 127,000, 203,000 and 210,000 | 64 to 73 µs | 81 ms |
| Dragonboat: 20,000 shards, 3 replicas, state in memory | 16,383 | 48,000, 96,000 and 104,000 | 250 to 382 µs | 170 ms |
| | 98,304 | 94,000, 223,000 and 246,000 | 105 to 192 µs | 440 ms |
| | 196,608 | 124,000, 300,000 and 303,000 | 81 to 143 µs | 650 ms |
| etcd 3.7.4: one group, 3 replicas | 1,024 or 4,096 | 23,300 to 28,300 | 224 to 274 µs | 44 or 150 ms |

## Scale-out on separate machines

The shares of linear scaling depend on the machines that a run gets. At the peak up to 1% of the writes were refused, and the longest stall was 2.8 s. On other machines, 60 nodes
with twice as many writes in flight reached 793,000 and 862,000 writes/s, with 2% refused and stalls of up to 6.6 s. After 27 million writes, with about 1,365
in flight for each primary node, they reached 604,000 and 620,000.

## The targets of the first release

| Measurement | Target | Result | |
|---|---|---|---|
| Reference run on one machine, 10 minutes | 60,000 writes/s, all in sync | 59,998, all in sync | Met |
| | p50 at most 1.5 times the floor; p99 at most 10 ms | 2.6 times; 17 ms. The floor's own p99 is 12 ms | Missed |
| Peak against Dragonboat | 2 times its writes/s at half its CPU | 2.1 times at a quarter with equal concurrency; 0.68 times at 0.82 against its best | Missed against its best |
| Peak against etcd | 10 times | 7.7 times | Missed |
| 20,000 shards against 200 | Peak within 25% | 9 to 18% lower | Met |
| Reads, 90% of 200,000 operations/s | p50 at most 1 ms | 1.6 ms | Missed |
| Put-if-absent; three-key transaction | 70% and 40% of put | 59% and 43% | Missed; met |
| 20% of writes on one key | 80% of peak; p99 of other keys within 1.2 times | 92 to 115%; 0.3 to 0.9 times | Met |
| Node kill at the reference rate | Stall at most 1.5 s | 0.32 to 0.46 s | Met |
| Link cut at the reference rate | Stall at most 5 s; p99 normal 2 s later | 4.2 s on separate machines, and 4.4 to 4.6 s on one; normal 1 s later | Met |
| Memory | 4 KB per idle replica; steady; within the budget | 2.7 KB; steady; 302 MB of 592 MiB | Met |
| Separate machines | p99 at most 2 times the floor's; 180,000 writes/s | 1.7 to 1.8 times, and 1.96 just after a peak run; sustained | Met |
| Scale-out, 12 to 60 nodes | 80% of linear | 80% | Met, with no margin |
| 300 nodes, 100,000 shards | Mode switch at most 250 ms; controller below one core | 19 to 39 ms, and once 238 ms; 0.11 cores | Met |
| TLS | At most 10% of peak | 10% between the medians; 5 to 11% in single runs | Met, with no margin |

## Commit 4acd9b9

Three runs, alternating with dd09ec1, of 15 s (`reference`) or 12 s. The worst figures had CPU contention on the host; one such run of dd09ec1 had 2,317 refusals.

| Measurement | | 4acd9b9 | dd09ec1 | Ratio of medians |
|---|---|---|---|---|
| `reference` | Writes/s | 58,906 to 59,947 | 59,513 to 59,932 | 1.00 |
| | p50 | 8.9 to 128 ms | 8.3 to 49 ms | 1.13 |
| | p99 | 23 to 770 ms | 19 to 293 ms | 1.19 |
| | Server CPU per write | 222 to 240 µs | 191 to 261 µs | 1.15 |
| `peak`: 4 nodes, 20,000 shards, 256 bytes | Writes/s | 172,000 to 264,000 | 115,000 to 237,000 | 1.16 |
| | Server CPU per write | 65 to 82 µs | 55 to 68 µs | 1.11 |
| `peak-200-shards` | Writes/s | 294,000 to 333,000 | | 1.22 of `peak` |
| `put-if-absent` | Writes/s | 148,000 to 268,000 | | 1.00 of `peak` |
| `transactions` | Transactions/s | 69,000 to 92,000 | | 0.35 of `peak` |

## Commits 2606244, d308551 and f28903a

Five alternating reference runs of 20 s on a quiet host:

| | 2606244 | dd09ec1 |
|---|---|---|
| p99, ms | 30.3, 24.3, 21.7, 18.8, 14.9 | 36.4, 17.8, 16.3, 15.5, 16.8 |
| CPU per write, µs | 234, 222, 223, 219, 221 | 245, 195, 192, 193, 193 |
| The floor's p99, ms | 12.6, 12.1, 12.0, 11.6, 10.7 | |

The series before it had better ratios, 1.04 and 1.12, but is less reliable. The host withheld 2 to 11% of the processors in most runs, and almost nothing in the last pair.

| | d308551 | dd09ec1 |
|---|---|---|
| Reference p99, ms | 62, 76, 708, 117, 34 | 138, 28, 73, 81, 32 |
| Reference CPU per write, µs | 245, 242, 248, 256, 244 | 248, 202, 218, 223, 217 |
| Peak, thousand writes/s | 233, 180, 173, 216, 229 | 198, 198, 160, 151, 189 |
| Peak CPU per write, µs | 77, 88, 96, 84, 80 | 70, 68, 77, 78, 69 |

An earlier series of nearly the same code lost up to a third of the processors. It had 228, 220, 230 and 229 µs against 253, 197, 211 and 215, and a p99 of 34, 828, 1,015 and 622 ms
against 29, 40, 438 and 919. Its runs of two variants, longer rounds and larger table writes, fell up to 11 s behind and allow no conclusion.

Three alternating runs of 11 s on a quiet host, in thousand writes/s:

| | f28903a | dd09ec1 |
|---|---|---|
| `peak` | 241, 259, 259 | 219, 226, 245 |
| `peak-200-shards` | 284, 306, 323 | 298, 424, 434 |
| `peak-tls` | 259, 264, 271 | 206, 218, 226 |
| `put-if-absent` | 240, 248, 259 | 155, 148, 157 |
| `transactions` | 87, 93, 95 | 106, 108, 107 |
| `hot-key` | 281, 288, 295 | 236, 266, 208 |

With 200 shards dd09ec1 wrote 1.39 GB/s, so the disk's limit of 1.05 GB/s in `parallel-steps.md` does not hold on every such machine. The current code had a p99 of 182 to 221 ms there,
against 66 ms in the two fast runs of dd09ec1. That fits stalls of a full write buffer, which were not counted.
