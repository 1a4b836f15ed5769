# Measurements of cluster version 2

This was the performance page of the release 1cd1ebb, whose values were in Pebble. "Current" means that release.

The *reference run* is 60 storage nodes, 20,000 shards, a 1.5 ms round trip, real syncs, 2,000 client connections, and an open loop of 60,000 writes/s
of 700 bytes with skewed keys. Latency counts from each request's scheduled start. The *floor* is the least time that such a write can take: a round trip
from the client, one to the other site, and one durable write while as many writers share the disk.

Below the targets, results that name no commit are of the first release (018400a), including the comparison with the peers.
[bench/README.md](../../bench/README.md) has the commands. Other figures are in [Fault scenarios](../../docs/internals/chaos.md) and
[API](../../docs/using/performance.md#one-machine).

## Targets

| Throughput and cost | Target | Result | |
|---|---|---|---|
| Reference run against dd09ec1 | CPU per write and p99 within 10% | 1.15 and 1.29 times | Missed |
| Server CPU per write in that run | 120 µs | 222 µs | Missed |
| Peak against dd09ec1 | Within 10% | 1.15 times, at 1.21 times the CPU per write | Met |
| Peak against [Dragonboat's best](#peers) | 2 times, at half its CPU and a quarter of its latency | 0.86 times, at 0.83 and 0.10; not measured side by side | Missed, except for latency |
| 20,000 shards against 200 | Within 20% | 15% lower. The peak of 200 shards is 0.72 times dd09ec1's | Met |
| Put-if-absent; three-key transaction | 85% and 50% of put | 95% and 36% | Met; missed |
| 20% of writes on one key; TLS | 80% and 90% of the peak | 111% and 102% | Met |
| Reads, 90% of 200,000 operations/s | p50 of 0.8 ms | 1.1 ms | Missed |
| [A scan of 1,000 keys](#counters-and-scans) without a tag | In order, within 50 ms | In order, in 29 ms; 45 ms beside writes | Met |
| Conditional debits of one account | 30,000/s, never below its bound | 31,300/s, with correct sums | Met |
| [gRPC and HTTP](#grpc-and-http), direct and through a proxy | 80% and 55% of the Go client; p99 within 1.3 times | 64 to 65% and 51 to 53%; about 2 times for gRPC | Missed |
| [Six 8-core machines](#aged-run) at 60,000 writes/s | p99 of 2 times the floor's, also with one dead | 5 to 7 times; overloaded with one dead | Missed |
| [Scale-out](#scale), 12 to 60 nodes | 90% of linear | 80%, in the first release | Missed |

| Tail latency | Target | Result | |
|---|---|---|---|
| Reference run on one machine | p99 of 1.2 times the floor's | 1.8 times | Missed |
| [Aged run](#aged-run) | p99 of 2 times the floor's; p99.9 of 50 ms | 2.0 times; 43 ms | At the limit; met |
| | p99 of 1.3 times the first minute's; no stall above 250 ms | Up to 1.4 times; one stall of 2.3 s | Missed |
| Catch-up during the aged run | p99 of 1.3 times steady, and never 2 times | 1.6 to 3.8 times; 1.1 to 1.3 [on a new store](#catch-up) | Missed |
| [A store with 380 million keys](#one-store-with-380-million-keys) | Put-if-absent at 70%; restart within 10 s; memory within its budget | 79 to 87%; the store opens in 0.07 s; 1,606 of 1,792 MiB | Met |
| [A node with 80 ms of delay or 5% loss](#faults) | p99 within 1.5 times steady after 3 s; no failed write | Normal within 4 s; no failed write | Missed by up to 1 s |
| A node goes silent | Stall of 0.35 s; no false failover in the aged run | 0.33 s, in one run on one machine; one false suspicion | Met; missed |
| [A backup or scans](#backup-restore-and-verify) beside the load | p99 of 1.5 times steady | Backup 1.4 to 1.5; full scan 1.1 to 1.3; continuous small scans 1.8 to 2.3 | Met, except for small scans |
| [Three times the sustainable load](../../docs/internals/chaos.md), 60 nodes | Goodput of 90%; refusals within 100 ms; no false suspicion | 89 to 112%; up to 2.1 s; one in three runs | Missed |

## One machine

A virtual machine with 32 AMD EPYC cores and one virtio disk runs every process, the link emulator and the load generator. Its host has other tenants.
The table has ranges of `bench/targets.sh`, run alternately with the released commit dd09ec1, each with its default settings and `make build`.
`reference` ran five times for 20 s at commit 2606244, and the others three times for 11 s at f28903a. The first 5 s are warm-up.
No run has a wrong answer, a failed operation or a write outside sync.

| Measurement | | Current | dd09ec1 | Ratio of medians | Against `baseline` |
|---|---|---|---|---|---|
| Floor, 60 writers | p50, p99 | 3.0 to 3.3, 11 to 13 ms | | | |
| `reference` | p50 | 7.7 to 11.3 ms | 7.3 to 11.3 ms | 1.09 | 0.3 |
| | p99 | 15 to 30 ms | 16 to 36 ms | 1.29 | 0.2 |
| | Server CPU per write | 219 to 234 µs | 192 to 245 µs | 1.15 | 0.6 |
| `peak`: 4 nodes, 20,000 shards, 256 bytes | Writes/s | 241,000 to 259,000 | 219,000 to 245,000 | 1.15 | 2.2 |
| | Server CPU per write | 66 to 71 µs | 55 to 59 µs | 1.21 | 0.7 |
| `peak-200-shards` | Writes/s | 284,000 to 323,000 | 298,000 to 434,000 | 0.72 | |
| `peak-tls` | Writes/s | 259,000 to 271,000 | 206,000 to 226,000 | 1.21 | |
| `put-if-absent` | Writes/s | 240,000 to 259,000 | 148,000 to 157,000 | 1.60 | 2.2 |
| `transactions` | Transactions/s | 87,000 to 95,000 | 106,000 to 108,000 | 0.87 | 1.1 |
| `hot-key` | Writes/s | 281,000 to 295,000 | 208,000 to 266,000 | 1.22 | |
| `reads`: 8 nodes, 200,000 operations/s | Read p50 | 1.1 to 1.2 ms | 1.5 to 2.0 ms | 0.64 | 0.3 |
| | Read p99 | 4.5 to 5.8 ms | 5.3 to 7.3 ms | 0.68 | 0.2 |
| | Server CPU per operation | 50 to 52 µs | 39 to 43 µs | 1.29 | |

The last column is an estimate: the ratio times [that of 018400a](benchmark-runs.md) to the tag `baseline` (3a9764a).
That page also has two series with CPU contention on the host, in which the reference p99 reached about 1 s for both versions.

The reference run's extra CPU goes to reading replaced values for the [history](../../docs/using/snapshots.md), and to the default `scatter_width` of 4, where dd09ec1 has 1.
Expiring history adds about 3% after the first hour. Those reads also limit transactions. The journal has the profiles of [writes](../design/write-path.md) and
[reads](../design/read-latency.md).

### Ten minutes

`bench/run.sh --workload reference-bounded --rate 60000 --connections 2000 --duration 610s --warmup 10s`, one run. The payment IDs start again after
3,000,000, which keeps the data at 21 GB and adds the work of reclaiming overwritten values.

| Writes/s | In sync | Failed | p50 | p99 | p99.9 | Longest stall | Server CPU per write |
|---|---|---|---|---|---|---|---|
| 59,998 | 100% | 0 | 7.9 ms | 17 ms | 23 ms | 49 ms | 228 µs |

The disk sets this limit. All 60 nodes share one, which completes about 24,000 syncs a second, and a write needs two on its path. Batches must therefore be
4 to 5 ms apart, and each sync waits behind the other nodes' data.

### Faults at the reference rate

`twinkv chaos primary-kill link-cut --nodes 60 --shards 20000 --workload reference --rate 60000 --connections 2000`, three runs each.

| Fault | Longest stall | Afterwards |
|---|---|---|
| A primary node is killed | 0.32 to 0.38 s | No failed write |
| The link is cut | 4.44 to 4.56 s | No failed write. p99 is normal in the next second, and 60 to 430 ms for 3 s after the heal |

The stall beyond `async_after` (4 s) is the time that one machine needs for the 240,000 delayed writes of all nodes.

### Peers

All have 256-byte values, fsync and no link delay, on the same machine. Each ran three times, alternately with twinkv. CPU is that of the servers;
Dragonboat's includes its clients, which run inside them. The mean latency is the writes in flight divided by the throughput.
The low ends for twinkv and Dragonboat are from a round in which the host withheld CPU. Latencies and ratios are from the medians.

| System | Writes in flight | Writes/s | CPU per write | Mean latency |
|---|---|---|---|---|
| twinkv: 20,000 shards, 4 replicas, state on disk, clients over TCP | 16,384 | 127,000 to 210,000 (median 203,000) | 64 to 73 µs | 81 ms |
| Dragonboat: 20,000 shards, 3 replicas, state in memory | 16,383 | 48,000 to 104,000 (median 96,000) | 250 to 382 µs | 170 ms |
| | 98,304 | 94,000 to 246,000 (median 223,000) | 105 to 192 µs | 440 ms |
| | 196,608 | 124,000 to 303,000 (median 300,000) | 81 to 143 µs | 650 ms |
| etcd 3.7.4: one group, 3 replicas | 1,024 or 4,096 | 23,300 to 28,300 | 224 to 274 µs | 44 or 150 ms |

With equal concurrency twinkv has 2.1 times Dragonboat's throughput at a quarter of its CPU. Dragonboat is 1.5 times faster once it has ten writes in
flight per shard; at that concurrency twinkv refuses the excess and completes 128,000 to 221,000 (median 207,000) writes/s. Dragonboat needed 5 minutes to start, and twinkv about a second.

The current peak is 259,000 writes/s, at 67 µs and 63 ms. Its limit is probably each node's one flush at a time.

### gRPC and HTTP

`SHARD_COUNT=1024 DURATION_SECONDS=3 bench/interfaces.sh` on 08e53ac, three runs: 4 nodes, 4 proxies and the load generator on the same 32 cores, with 256-byte
puts. The peak has 2,048 in flight. The Go client is faster with more, so the ratios are upper bounds. The last column is with `RATE=60000`.

| Interface | Peak writes/s | Median against the Go client | Target | CPU per write: nodes, proxies | p99 at 60,000/s |
|---|---|---|---|---|---|
| Go client | 147,000 to 192,000 | | | 38 to 74 us | 7.6 to 9.0 ms; 19 to 31 in a cluster's first seconds |
| gRPC to nodes | 105,000 to 132,000 | 65% | 80%, missed | 124 us | 14 to 24 ms |
| gRPC to proxies | 102,000 to 123,000 | 64% | 80%, missed | 69 us, 58 us | 14 to 23 ms |
| HTTP to nodes | 81,000 to 102,000 | 53% | 55%, missed | 142 us | Rate not held |
| HTTP to proxies | 73,000 to 95,000 | 51% | 55%, missed | 71 us, 74 us | Rate not held |

The p99 target, 1.3 times the Go client's, is missed too. At a fixed rate the generator opens an HTTP connection for each waiting call, until it exceeds the
servers' [connection limit](../../docs/using/api.md#slow-clients), and 29 to 69% of the calls fail. Limit the connection pool of an HTTP caller: with 1,024 connections to each
server, two runs on a busy machine held the rate without a failure.

### Counters and scans

The range of three runs on 8 nodes with 20,000 shards. The debits are of commit 1f73192, and the scans of `bench/scan.sh` at f28903a.

| Measurement | Target | Result | |
|---|---|---|---|
| Conditional debits of one account | 30,000/s, never below its bound | 31,300/s with a p50 of 3.6 to 3.8 ms; a peak of 271,000 to 289,000/s. Every sum is correct | Met |
| The median scan of 1,000 keys without a tag | In order, within 50 ms | In order, in 28 to 32 ms; 39 to 41 ms if every table has the prefix; 43 to 47 ms beside 60,000 writes/s | Met |
| The same at a snapshot | | 95 to 111 ms | |
| An ordered scan of 902,000 keys | | 1.4 to 1.6 s; 28,000 to 45,000 keys/s beside 60,000 writes/s | |
| Write p99 beside that scan | 1.5 times steady | 1.1 to 1.3 times | Met |
| Write p99 beside continuous scans of 1,000 keys in every table | 1.5 times steady | 1.8 to 2.3 times; each scan takes 51 to 62 ms | Missed |

### YCSB

`bench/ycsb/run.sh operationcount=1000000`: 8 nodes, 20,000 shards, 500,000 records of 1 KB, 1,024 threads. Three runs, without errors.

| Workload | Operations/s | Read p50, p99 | Update p50, p99 |
|---|---|---|---|
| A | 102,000 to 114,000 | 4.6 to 5.2, 23 to 25 ms | 8.1 to 9.1, 24 to 25 ms |
| B | 116,000 to 124,000 | 7.1 to 7.5, 24 to 26 ms | 8.4 to 8.9, 24 to 27 ms |
| C | 126,000 to 138,000 | 6.6 to 7.1, 22 to 24 ms | |
| F | 73,000 to 80,000 | 5.3 to 6.0, 23 to 24 ms | 8.7 to 9.3, 23 to 26 ms |

### One store with 380 million keys

`bench/store` at commit 8af4d10, three runs on 8 cores with the default cache. The old keys have empty values, and their tables fit in the kernel's page cache.

| Measurement | Target | Result |
|---|---|---|
| Put-if-absent with random IDs, once the filters are loaded | 70% of the rate at 1 million keys | 79 to 87%: 151,000 to 184,000 writes/s. With 5% reads of old records, 69 to 85% |
| Opening the store | 10 s | 0.07 s |
| Resident memory | 1,792 MiB | 1,348 to 1,441 MiB, and 1,606 MiB in one longer run |

### Memory

| Measurement | Method | Result |
|---|---|---|
| Idle replica | Live heap of a node with 20,000 replicas less that with 200, after one 8-byte write to each shard, with cgo | 2.7 KB on a primary node, 2.2 KB on a secondary one. With the default value size, 4.0 and 3.5 KB |
| 31 minutes, with data 17 times the cache | 4 nodes with the reference run's load per node: 1,333 shards and 4,000 writes/s, over 1,000,000 uniform keys. 64 MiB cache, no cgo | Resident size 262 to 302 MB from minute 11 on, with no trend. The [budget](../../docs/internals/storage.md#memory-and-disk) is 592 MiB. Disk use stays at 1.0 to 1.3 GiB for 0.7 GB of values |

### Backup, restore and verify

The steps are those of [`bench/backup.sh`](../../bench/README.md), in three or four runs, with incompressible 700-byte values that fit in the page cache. The nodes and the command share one disk.

| MB/s for each idle node that takes part; the target is 200 | 8 nodes | 4 nodes |
|---|---|---|
| `backup` | 170 to 214 | 322 to 347 |
| `verify` | 1,030 to 1,050 | 1,840 to 2,060 |
| `restore` (missed), at the disk's write limit | 57, in one run | 101 to 134 |
| `restore` with data directories in memory, which is not durable | | 154 to 181 |

By calculation, a link of 10 Gbit/s limits a restore to 625 MB/s in all. That is 42 MB/s for each of 60 nodes.

| Beside 20,000 writes/s on 8 nodes | Shards | Write p99 against the last steady phase; the target is 1.5 times | Speed for each node |
|---|---|---|---|
| Backup | 20,000 | 1.36 to 1.49 | 20 MB/s, measured with 512 shards and 1,000 writes/s |
| Incremental backup | 1,024 | 1.23 to 1.40 | 9,000 keys/s |
| Scan of all keys | 1,024 | 1.11 to 1.14 | |
| The same at a snapshot | 1,024 | 1.28 to 1.43 | |

After 1 and 5 minutes of 3 writes/s to each shard, an incremental backup transfers 1.0 times the changed bytes. With an empty block cache, the nodes read 1.7 times as many for `reference`.
For the random keys of `payment-lifecycle` they read 2.3 to 2.4 times, which misses the target of 2. Those are single runs of `bench/incremental-backup.sh` on a small store.

## Separate machines

60 virtual machines with 4 cores, one storage node each and default settings, and ten 4-core client machines that each run
`twinkv bench --rate R/10 --connections 200 --warmup 5s --verify values`. The machines share hosts, and their processors vary by up to a factor of 2. Their traffic
passes through tunnels on their own cores, so every hop has a round trip of about 2.5 ms, the client's included. A latency is the median of the ten clients.
The floor is the median of `bench/floor` on all primary machines.

At 60,000 writes/s on a new store, p50 is 9 ms and p99 22 ms (commit e6f19c0). The first release had 7 ms and 17 to 18 ms, on other machines.

### Aged run

Eight nodes stand in for 60, with the same load and replicas on each: 2,667 shards and `payment-lifecycle` at 8,000 writes/s for 30 minutes, after 26 million
old records. A machine has 2.3 GiB of usable memory, a 512 MiB cache, and 16 to 19 GB of data at the end. One run of commit 2f66a85; every write succeeded in sync.

| Measurement | Target | Result | |
|---|---|---|---|
| p99 against the floor's | 2 times | 20.4 ms against 10.1 ms, the median of 20 samples from 4 to 25 ms | At the limit |
| Median one-second p99 of a minute, against the first minute's 16 ms | 1.3 times | 12 to 23 ms, without a trend | Missed in the worst minutes |
| p99.9 | 50 ms | 43 ms | Met |
| Longest stall | 250 ms | 2.3 s once, with one false suspicion. Otherwise no write took over 150 ms before the last minute | Missed |
| p99 during the catch-up of a 100 s outage, with nearly full disks | 1.3 times; never 2 times | 33 to 80 ms for 15 s, against 21 before and 30 after | Missed |

Six 8-core machines take the full 60,000 writes/s on a new store, with a p99 of 56 to 85 ms against a floor of 12 ms. With one primary node dead,
p99 is about 1 s and 5% of the writes are refused (one run of commit c2ea85b).

### Faults

Every run has 60,000 writes/s and a checked history: no answer was wrong, and no write was lost that a report did not name. Here p99 is the
median of the clients' one-second values. One run had the `reference` workload (commit e6f19c0). Another had `payment-lifecycle`, older data and the
independent check's requests (f28903a). Rows with † are of commits from ae09c7f to acc033f, at `scatter_width = 1`.

| Fault | Longest stall | Failed writes | Result |
|---|---|---|---|
| A primary node is killed, six times in the runs on this page | 0.29 to 0.77 s; 1.2 s during a rebalancing | 0 | No mode change |
| A primary node has 80 ms of delay; another loses 5% of its packets | 0.24 s; 0.54 s | 0 | p99 is normal within 4 s |
| The link is cut, twice | 4.2 s | 0 | Every shard has a third voter 10 to 12 s after the cut. p99 is at most 1.4 times steady after the stall |
| Then a node loses power, and 60 s later another with its controller | 0.42 to 0.75 s | 0 | |
| The link returns after 100 s | 0.2 s | 0 | Sync after 18 to 22 s, at up to 1.6 times the steady p99 |
| A primary node is down, and 30 s later the link is cut | 4.2 s | 0 | Commit 4dbecfb. The repair starts too, so third voters take 17 s and p99 is 2 to 8 times steady meanwhile |
| The link is down for 3 s | 4.0 s | 0 | No change of membership. Traffic resumed after 3.5 s, and the cluster ran async for 10 s |
| The arbiter is paused, killed, and restarted empty† | 0.13 s | 0 | |
| The primary site loses power; `dr fence` with the stop time, and `dr promote` | 8.4 s | 0 | `no-data-loss`. Third voters 11 to 12 s after the promotion |
| The same with an arbiter and `--no-evidence`† | 3.6 s | 0 | `no-data-loss`, `proven` |
| Then a node loses power, and 60 s later another | 0.71 and 0.82 s | 0 | |
| Rolling restart of the only site, then the loss of a node with its disk† | 0.31 s | 0 | |
| With an arbiter, the primary site stops 7 s after a cut† | 4.2 s | 0 | `possible-data-loss` for state 2, `proven` |
| With the manual policy, the primary site stops 5 s after a cut† | 8.0 s | 4,261 refused | `no-data-loss`, `proven` |

### Repair and rejoin

The targets of a repair are 300 MB/s, which is 267 GB in 15 minutes, and 1.5 times the steady p99. These are successive losses in one cluster at 60,000 writes/s,
with the repair of commit f28903a and 6 to 7 GB of 2 KiB values on every node. A node with 267 GB may read more slowly.

| Lost node | Rate | p99 against steady |
|---|---|---|
| Primary | 305 MB/s | 1.3 times |
| Secondary | 290 MB/s | 1.2 times |
| Fourth primary, beside a slow node | 310 MB/s for 98% of the replicas | 1.5 times, and 2.4 to 3.9 in the first 6 s |
| Fifth primary, beside a slow node | 300 MB/s for 98% of the replicas | 2.2 times, with a stall of 1.3 s |

| Operation | Result |
|---|---|
| An old primary rejoins without load: 83 GB of data, 1.34 GB of new values, 415,000 dropped writes† | Sync after 158 s and 1.56 GB on the link, 1.16 times the changes. Every missing write was exported, and `twinkv verify` matched |
| `twinkv snapshot create` at 54,000 writes/s, ten times (commit c2ea85b) | 78 to 110 ms with the start of the command, where `twinkv get` takes 55 to 86 ms |

### Scale

These figures are of the first release. It sustained 180,000 writes/s for 60 s, with a p50 of 12.2 ms and a p99 of 30 ms.

| Storage nodes, two runs of 15 s | 12 | 30 | 60 |
|---|---|---|---|
| Peak writes/s, with about 1,365 in flight for each primary node | 165,000 and 175,000 | 327,000 and 360,000 | 669,000 and 694,000 |
| Share of linear | | 81% | 80% |

The shares depend on the machines that a run gets. At the peak, up to 1% of the writes are refused, and the longest stall is 2.8 s. After 27 million
writes, the peak of 60 nodes is 604,000 to 620,000 writes/s.

With 300 storage nodes on the 60 machines, 100,000 shards and 3,000 writes/s, a new state was on every node's disk after 19 to 39 ms in five switches, and after 238 ms in a sixth.
The controller leader used 0.11 cores, and 0.46 in its busiest second.

### Operations and power loss

Nine 2-core storage machines with mutual TLS, 20,000 shards and 5,000 writes/s. One run, with every key read back.

| Step | Result |
|---|---|
| Add two nodes, drain one, restart every machine, back up | 1,784,737 writes, all in sync, none failed. Longest stall 0.8 s |
| Rebalancing, drain | 7,840 and 9,800 replicas onto the new nodes in 155 s; 8,081 replicas off a node in 44 s |
| Backup of 1.3 million keys (888 MiB), and restore into six otherwise idle nodes with 4,096 shards | 61 s and 54 s. All replicas match, and hold the backup's numbers of keys and bytes |
| Power loss of both sites of those six nodes, with the restart after 2 s | All 164,233 acknowledged writes survived. Longest stall 5.4 s; no write failed |

## Catch-up

One run each. The first row is of commit 7f3a4cd on 30 + 30 virtual machines with 4 cores, at 60,000 writes/s. The others ran on one shared 32-core
machine, the last two with the method of the [catch-up scenarios](../../docs/internals/chaos.md#catch-up). Data is the backlog plus, for the snapshot, the writes during it.

| Backlog | Link | Heal to sync | Link bytes / data |
|---|---|---|---|
| 20.2 GB of values | 10 Gbit/s | 42 s | 1.14 |
| Three entries of 4 MB | 10 Mbit/s | 16 s | 1.0 |
| A snapshot of 125 MB, with a 4 MB archive and 2.2 MB/s of writes | 100 Mbit/s | 22 s | 0.98 |
| 21 MB in 20,000 shards, with waves of learner swaps | 10 Mbit/s | 41 s | 1.07 |

The goals are a write p99 of at most 1.3 times that of steady sync, and 300 GB within 10 minutes. These runs of commit 567dc63 had 8 + 9 virtual machines, with `payment-lifecycle`
and the link at 0.27 of the reference deployment. One run each; a p99 is the median of the one-second values.

| Cores of a node | Backlog | p99 before and during | Worst second | Projection for 300 GB |
|---|---|---|---|---|
| 4 | 2.4 GB | 20 and 25 ms | 32 ms | 9.6 minutes |
| 2, with the network's tunnels on other cores | 1.7 GB | 22 and 24 ms | 73 ms | 10.4 minutes |
