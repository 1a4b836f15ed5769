# Benchmark runs of commit 018400a

The single runs, and the comparison with an earlier commit, behind [Performance](../docs/using/performance.md).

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
