# Throughput of backups, and their cost for writes

## Problem

Backup, `verify` and restore missed 200 MB/s a node, and a backup doubled the write p99. See [Backups of one snapshot](snapshot-backups.md).

## Throughput

`bench/backup.sh 256 2000000 0`: 1.51 GB, and 8 nodes on one 32-core machine. Three alternating runs. The commits also differ elsewhere, and no change was timed alone.

| Seconds | 8cfed40 | 32f00e2 |
|---|---|---|
| Backup | 3.67, 3.38, 3.18 | 1.73, 4.40, 2.08 |
| Its command's CPU time | 23.3, 18.7, 18.6 | 5.2, 5.2, 4.9 |
| `verify` | 5.03, 5.52, 5.79 | 0.73, 0.73, 0.72 |
| Restore | 9.5, 14.2, 12.4 | 10.6, 12.2, 11.5 |

**Backup.** The command decoded, encoded and compressed every item. Nodes now send finished Zstandard frames, which the command only hashes and writes. Compression takes
160 MB/s a core for JSON, so it has to scale with the nodes. About 0.45 s of each run is fixed: a backup of 10,000 keys takes that long. In the run of 4.4 s, the disk
took only 300 to 370 MB/s, and the processors waited for their host.

**Verify** gains from scans that bypass the block cache ([Repair](repair.md)), and from using all processors but one while no client writes.

**Restore** is no faster. The disk writes 1.4 to 1.8 GB/s with `dd`, and the restore keeps it at 1.5 to 2.1 GB/s. Each replica writes a byte three times: a young log fills
each new segment with zeros, then appends, and the store flushes. That bounds 8 nodes on this disk at about 70 MB/s each. The first guess had been CPU.

| At e70da0c, MB/s a node | Backup | Restore |
|---|---|---|
| 4 nodes on the disk, 2.27 GB | 322, 338, 347 | 132, 131, 126 |
| 8 nodes, data directories in memory (not durable) | 202, 214, 247 | 122, 137, 133 |

So a faster disk alone does not reach the target. A node spends about 20 ms of CPU for each MB, a quarter of it in copies and up to a quarter in system calls, so four cores give at most 200 MB/s.
About 2 s of a restore move no keys: the check of the files, the elections, and one request ID for each key. Only staging table files on every replica, and installing them
with one log entry, would remove the log's two writes and most copies. That was not built. On this disk it would still need all of the bandwidth.

## Yielding to writes

| Option | Judgment |
|---|---|
| A default `--rate-limit` | No one number suits 4 and 60 nodes, and it slows an idle cluster |
| A share of elapsed time on each node | Built first. It charges waits for the disk, so by calculation an incremental backup of uncached keys is slower than the writes |
| An eighth of a processor's CPU time, while the node applies writes | Chosen. Revisions count half |

Scans of snapshots were not paced at all, although they run on the secondary voters. They now pause like other scans.

`bench/backup.sh 1024 1000000 20000` at 2a9003d, in the order of the phases. The steady p99 rises as the store grows.

| Beside | Write p99, ms |
|---|---|
| Nothing | 5.47, 5.62, 5.84 |
| A backup | 7.92, 7.55, 7.72 |
| A scan | 6.08, 6.38, 6.52 |
| A scan of a snapshot | 7.82, 7.39, 7.49 |
| Nothing | 6.46, 6.51, 6.61 |
| An incremental backup | 9.06, 7.99, 8.26 |

The price is speed: a paced node copies about 11 MB/s, which projects to 3.4 hours for 4 TB on 30 secondary nodes. An incremental backup copies about 9,000 keys/s a node,
against the 2,000 writes/s of that cluster.

## Incremental backups

A node now skips the request IDs of a shard without a command since the base, and those of the deduplication periods that ended before it. That needs no index: it reads the
newest period first, and stops after one that has an older record. A backup therefore expires request IDs by period instead of by epoch.

Bytes read (`rchar`) over bytes changed, for inserts into 200,000 keys with a cache of 8 MiB. They are single runs, and depend on how many changes are still in a memtable.

| Inserts | 32 shards | 1,024 shards | 1,024 shards, before |
|---|---|---|---|
| 15,000 | 1.4 | 3.9, and 7.2 in another run | 10.5 |
| 3,000 | 2.5 | 7.1, and 6.5 | 4.2 |
| 100 | 14 | 11 | 111 |

The target of 2 is met only with hundreds of changes in each shard. In a trace, three fifths of the bytes were table blocks of about 3 KiB, and the rest blob blocks of 4 KiB. Only a tenth
of the reads were repeated. One block is already five times a change, so no index of request IDs would meet the target. It needs a second copy of the values in time order,
which every write would pay for.

### At the reference load of a shard

`bench/incremental-backup.sh`: 166 shards stand in for 20,000, with 3 writes/s each and equally many in each flush. The block caches are empty, and the stores hold only 300,000 writes.
These are single runs, as multiples of the changed bytes.

| Workload | Interval | Read, with a scan for each replaced value | Read, with a get | Transferred |
|---|---|---|---|---|
| `reference` | 1 min | 1.82 | 1.65 | 0.99 |
| `reference` | 5 min | 2.09 | 1.73 | 0.99 |
| `payment-lifecycle` | 1 min | 2.94 | 2.42 | 1.01 |
| `payment-lifecycle` | 5 min | 2.72 | 2.26 | 1.01 |

A scan bypasses the block cache, so each replaced value cost a block. The list of changes names the undo record, so a get finds it. Without writes, the nodes read 1 KB in all.

`payment-lifecycle` still misses the target. In a trace of one node, blob blocks took 14.8 MB and table blocks 12.4 MB, and 4% of the bytes were read twice. Random keys share their table
blocks with unchanged keys, so a larger store reads more once compactions have merged the changes.

## A larger share

Write p99 in ms at 20,000 writes/s, with 20,000 shards and 2,000,000 keys on 8 nodes, at c7e7207. Each phase measures 5 s, and the backup shares the nodes' disk.

| Beside | Write p99 | Against the last phase |
|---|---|---|
| Nothing | 7.60, 10.74, 8.59 | |
| An eighth of a processor | 7.32, 7.86, 10.67 | 1.08, 1.09, 1.25 |
| A quarter (chosen) | 9.25, 10.40, 12.66 | 1.36, 1.44, 1.49 |
| Half | 17.57, 10.39, 10.98 | 2.59, 1.44, 1.29 |
| Nothing | 6.78, 7.20, 8.51 | |

Revisions no longer count half, so incremental backups keep their share. Those runs did not record the speed. With 512 shards and 1,000 writes/s, a node copied 19, 20 and 21 MB/s.

The idle run at 86 MB/s did not recur at 7fbf272. Backups to the disk reached 170, 193, 214 and 193 MB/s a node, and those to memory 201, 234 and 216. None read from the primary site.
