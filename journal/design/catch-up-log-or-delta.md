# Catch-up: log replay or key deltas

## Problem

After a two-hour outage each 200 MB shard lacks about 15 MB, so whole snapshots would send 13 times too much. Only changes may cross the link.

## Options

- **Log replay.** Checkpoints move unreplicated entries to an archive in Pebble, in shard order. The puller appends them to its Raft log.
- **Key deltas** (commit 2851072, removed by the next commit). There is no archive. Deletes leave tombstones. The source scans the shard for keys and
  request IDs with a version above the puller's index. The puller stages them, merges them in one batch and flushes.

Both ran end to end through the same puller, pacer and controller: `test/catchup --existing-mb 1500 --cache-bytes 33554432 --workload W plain`,
12 nodes, 20,000 shards, 100 Mbit/s, 214,000 operations in the outage, 600 writes/s of foreground load. Each cell is one run, alternating between
the designs. `twinkv verify` matched after all six. Steady p99 was 3.7 to 5.0 ms.

| Workload | Design | Link MB | Heal to sync | p99 in sync-recover |
|---|---|---|---|---|
| Unique payment records | log | 168 | 22.6 s | 8.5 ms |
| | delta | 183 | 65.3 s | 81 ms |
| 10,000 hot accounts | log | 164 | 23.3 s | 6.2 ms |
| | delta | 18 | 7.2 s | 56 ms |
| 45% deletes of recent records | log | 97 | 14.2 s | 6.6 ms |
| | delta | 34 | 20.1 s | 74 ms |

The delta runs on unique records and on deletes were slowed by the latency throttle, which their p99 triggered. The last delta run shared the machine
with other load. Without the throttle their bytes would have needed 22.6 s and 4.2 s.

## Decision

Log replay. A clearing house mostly writes unique records, and there a delta saves nothing: it also sends versions and deduplication records that
replay derives. It reads the whole shard to find 7% of it, suspends the replica for a flush, and can resume only while the source keeps its snapshot.
Replay reads what it sends and resumes at any entry from any replica.

Deltas win ninefold on bytes when a few keys take all writes, and need no archive. We did not separate how much of their latency comes from the scan
and how much from the flushes, so a tuned version may do better. Keeping both would mean two formats and tombstones on every delete, for a workload
that is not the main one.
