# Catch-up: measurements

These runs precede the changes in [catch-up-termination.md](../design/catch-up-termination.md).

## Scenarios

```
go build -o bin/twinkv ./cmd/twinkv
go run ./test/catchup --existing-mb 1700 plain slow-node     # -h lists the scenarios
```

Unless stated otherwise, the figures are one run each of 12 storage nodes and 20,000 shards, all on 4 cores, with a disk that other work kept busy.
The link and the load are 1/100 of the reference deployment: 100 Mbit/s, a 70% budget, 600 writes/s. The backlog is 162 MB of incompressible records,
an outage of 6 minutes at that scale, over at least 1.7 GB of existing data. `twinkv verify` matched all 80,000 replicas after every run.

| Scenario | Catch-up bytes / backlog | Busiest second / budget | Use of the spare budget | Heal to sync / time the bytes need |
|---|---|---|---|---|
| `plain` | 1.08 | 0.95 | 93% | 24.0 s / 21.5 s |
| `huge-shard`: 100 times the mean backlog | 1.03 | 0.95 | 92% | 22.8 s / 20.5 s |
| `dominant-shard`: a third of 242 MB in one shard | 1.02 | 0.95 | 94% | 33.0 s / 30.1 s |
| `hot-shard`: 600 more writes/s to one shard | 1.04 | 0.93 | 89% | 27.4 s / 23.6 s |
| `slow-node`: stopped half of the time | 1.08 | 0.94 | 91% | 24.4 s / 21.5 s |
| `restarts`: SIGKILL of a node in each site | 1.03 | 0.95 | 90% | 23.4 s / 20.6 s |
| `restarts` with `--workload heavy-deletes` | 0.59 | 0.95 | 90% | 14.1 s / 12.0 s |
| `relapse`: a second outage of 4 s | 1.04 | 0.95 | | 27.3 s, outage included / 20.5 s |
| The two-hour outage at 1/1000: `--scale 1000 --backlog-mb 295 --wire-mbit 10000 plain` | 1.08 | 0.95 | 87% | 510 s / 443 s |

The last row scales the backlog, the budget and the load, but not the link's speed. It has memory-backed data directories and no existing data.

Catch-up bytes include the writes that reach a shard after the heal and before it has caught up. The time that the bytes need assumes all of the
spare budget, and no time to reconnect or to switch to sync.

| Other scenario | Result |
|---|---|
| `idle` | From sync-recover to sync in 1.2 s |
| `outpaced`: a budget below the write rate | The status says `outpaced` 10 s after the heal |
| `--backlog-mb 170 long`: an outage 10 times longer, no existing data | A primary node's resident memory grows from 254 to 368 MB, while the backlog that it holds grows from 61 to 607 MB |
| `twinkv bench --rate 6000` on 12 nodes with a 32 MiB cache: 30 s against 300 s of outage | A primary node's live heap grows from 28 to 34 MB, and its resident size from 203 to between 229 and 248 MB. Without an outage the same load takes the heap from 21 to 29 MB |
| `--backlog-mb 300 --scale 30 --write-rate 600 --max-archive-bytes 20000000 plain`, no existing data | The archives hold 100 MB of the 120 MB allowed. Snapshots replace the rest. The nodes, not the link, limit them: 99 s to sync, with a write p99 of 840 ms |

## Write latency

The goal is a write p99 in sync-recover of at most 1.3 times that of steady sync. It is not met.

| Setup | Steady p99 | p99 in sync-recover | Slowest second / offered rate | Use of the spare budget |
|---|---|---|---|---|
| `plain`, `huge-shard` and `hot-shard` above | 135, 7.5 and 19 ms | 18, 11 and 39 ms | 0.98 or more | 89 to 93% |
| `plain`, memory-backed data directories, no existing data, 3 runs | 2.8, 2.9 and 5.1 ms | 4.8, 9.0 and 32 ms | 0.98 or more | 66, 63 and 91% |
| The two-hour outage at 1/1000 | 8.0 ms before, 3.9 ms afterwards | 10.8 ms | 0.98 | 87% |

The first row mostly shows the other work on the disk. In the second, the flushes and compactions of all nodes compete with writes for the same
4 cores, and the throttle gives up a third of the budget.

## Separate machines

One run each on 30 + 30 virtual machines, with a 10 Gbit/s link, a 70% budget and 60,000 writes/s throughout. A p99 is the median of the seconds.

| | 4 cores and 16 GiB a node | 2 cores and 8 GiB a node |
|---|---|---|
| Backlog, and existing data | 20.2 GB of values; 2.6 GB a node (more than the caches) | 22.0 GB; 150 GB in all (more than the memory) |
| Heal to sync | 42 s | 122 s |
| Catch-up bytes, with keys and later writes | 23.0 GB | |
| Busiest second / budget | 0.92 | 0.85 |
| Catch-up rate | 690 MB/s for 33 s, then the writes of the last shards | 195 MB/s, 26% of the spare budget |
| Write p99 before the outage, in sync-recover, and afterwards | 34, 28 and 18 ms | 20, 61 and 26 ms |
| Slowest second / offered rate | 0.98 | 0.99 |
| Resident memory of a primary node during the outage | 0.9 to 1.0 GB | 1.3 to 1.4 GB |

The 4-core run is of commit 7f3a4cd. Its first p99 followed a bulk load, and probably kept the throttle off; against the sync that followed, its ratio is 1.6.
The 2-core run is of a build that could not undo throttling that does not help. Its p99 was raised before the heal, so the throttle stayed at its lowest rate.

**Projection.** In proportion to the 4-core run, 300 GB take 10 minutes. At the throttled 2-core rate they take 28 minutes.
