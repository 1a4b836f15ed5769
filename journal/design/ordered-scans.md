# Ordered scans without a tag

Such a scan read 20,000 shards, 128 at a time, and returned them in shard order. The target was 1,000 keys in key order within 50 ms.

## Design

The client sends each node the list of its shards. The stream server expands that into ordinary scans of single shards, and merges their
pages on a goroutine. The client merges the nodes' pages with the same code. Linearizability, both sites, snapshots and damage checks
are those of a single shard, and no protocol changed. Refused shards go to the next candidate node, and finally to the router one by one.

A cursor is only the last key, so no server keeps state between pages. The price is one lookup in every shard for each page. Three things limit it:

- The merge passes the last key of its full page to later reads, and starts with few reads. With 1 MiB values, most shards then read no value.
- `ScanPages` grows its pages to 32 MiB.
- `unordered` keeps the earlier scan, for callers that page through gRPC or HTTP.

Rejected without building:

- **An index of all keys of a node.** It would replace thousands of lookups by one, and add an engine write to every put.
- **Keeping unreturned items for the next page.** That page could then miss a write that was acknowledged before its call.

## Results

8 nodes with 4 cores each, 20,000 shards (5,000 for each leader), three alternating runs of `bench/scan.sh`, the median of 11 scans in each:

| Scan | 8cfed40, unordered | 1f73192, ordered |
|---|---|---|
| 1,000 keys, just after 900,000 writes | 353 to 409 ms | 174 to 194 ms |
| The same at a snapshot | 378 to 460 ms | 241 to 263 ms |
| The same beside 60,000 writes/s | 430 to 491 ms | 270 to 288 ms |
| The p99 of those writes | 9.9 to 11.7 ms | 11.5 to 13.0 ms |
| All 1,201,000 keys, once | 10.0 to 11.1 s | 15.2 to 16.1 s |

The target is missed. The two commits also differ in the engine's write buffer.

## Where the time goes

Profiles are from 1,024 shards on a busy machine. A leader spends 35 to 40 us of CPU for each shard. Two thirds are the lookup, mostly
one seek in each of Pebble's levels, and a sixth is the node's loop with the read's confirmation. At that cost, 5,000 shards need 45 to 50 ms
of all four cores. A leader of 512 shards answered in 14 to 19 ms; one of 60 nodes leads 667.

Four workers seemed to give only twice the speed, and I suspected compactions or cold blocks. A timeline at 20,000 shards showed the cause:
1,000 keys fill a page exactly, and a full page always had a cursor, so each scan in the table visited all shards twice. The merge now
knows when it has left nothing out. One later run on a busy machine, with half the writes, gave 116 ms, and 148 ms beside writes.
It is not comparable with the table. A window of 4,096 reads that grows four times as fast gave no gain above the noise.

After those runs, a worker keeps one iterator for all shards of a task. That takes 5,000 lookups in small shards from 106 to 114 ms
to 65 to 71 ms (`BenchmarkScanOfManyShards`). With 470 keys in a shard, it and an earlier refill of the window save only 7 to 12% of the leader's CPU.

## Second design

At 20,000 shards on a busy machine, a leader spent 26 us for each shard: 9 in Pebble's seeks, 5 in the rest of the lookup, and 12 in the loop, the
confirmation and the merge. Nearly all of it is cache misses. The changes, each with its own measurement where there is one:

- **A summary in each table.** A Pebble property collector keeps the distinct users' keys of all shards, truncated until at most 64 remain.
  A scan skips a table that has none in its range. It costs about 70 ns for each key that a flush or a compaction writes. A minimum and
  maximum would fail for a prefix between two others. Prefixes in the Bloom filters would multiply their size for random keys.
- **One state for each read session.** Every shard's scan took the write buffer's exclusive lock, stored the deferred records and sorted the newest
  changes. All reads of a task are confirmed before it starts, so one state serves them. With the summary, `BenchmarkScanOfManyShards` went from 70 to 13 ms.
- **The end of a large page is estimated.** A node's response holds 2 MiB, so a full scan visited 5,000 shards for 7,000 keys, and read more
  keys only to drop them. The client now reads 1/128 of the shards up to 1/128 of the page, and uses the last key as the bound for all. It divides each node's shards
  so that one response suffices. A cursor is still only a key. Buffers for each shard between pages would need 20 GB with 1 MiB values.
  The test of a full scan reads 1.04 items for each key. On the busy machine, 601,000 keys took 4.7 s instead of 13.6 s.
- **The window grows by 8 for an empty result.** My first version also did so after the page was full, and read more large values; a test caught it.
- **Pacing ends 1 to 2 s after the last write.** It had tested a moving average against 1 write/s, which takes about 70 of its windows to fall from 15,000.

Three alternating runs of `RATE=20000 bench/scan.sh` follow. Other work kept the load average of the 32 cores at 55 to 82, so only large differences count.

| Measurement | a08034a | 0d1bdef |
|---|---|---|
| 1,000 keys in one table | 66 to 80 ms | 57 to 67 ms |
| 1,000 keys in every table | 65 to 68 ms | 50 to 63 ms |
| 1,000 keys at a snapshot | 102 to 127 ms | 94 to 109 ms |
| 1,000 keys beside 20,000 writes/s | 92 to 145 ms | 61 to 85 ms |
| All 302,000 keys | 5.6 to 6.0 s | 0.9 to 1.1 s |
| Keys of a full scan in 4 s beside writes | 8,000 to 12,600 | 117,000 to 170,000 |
| Write p99 alone | 20, 14, 47 ms | 18, 23, 16 ms |
| Write p99 beside a full scan | 26, 18, 38 ms | 18, 17, 27 ms |
| Write p99 beside continuous scans of 1,000 keys | 32, 61, 49 ms | 31, 39, 34 ms |

These stores had so few tables that the summary shows no gain. The last row is 1.7 to 2.1 times the p99 alone. In one further run, with 15 to 23 ms alone,
it was 54 ms with four workers, 23 with two and 19 with one; the scans took 86, 62 and 81 ms. A node that serves writes therefore uses two. With a window
of 256 as well, the p99 was 17 ms. An idle scan took 45 ms with a window of 4,096, and 51 with 1,024. A window that follows the load is the next step.

Three runs with two workers did not confirm that gain: 24, 40 and 32 ms against 13, 11 and 14 ms alone, and 15, 17 and 36 ms beside a full scan.
Idle scans took 43 to 58 ms. The writes probably wait for the loop's share of the reads, which only a smaller window limits.

Not built: confirming all leaderships with one message for each peer. The peer would have to prove that none of its terms has changed since
each shard's last acknowledgment, which is a new safety rule.

## Overload

A page needs every node. Each node queued 256 scans, which was more than the timeout's worth, and refused others independently. So nodes worked on pages that had already failed.

| `limit=10`, 20,000 shards, 6 nodes on five cores, one run each | 4 callers | 400 callers | Timeouts |
|---|---|---|---|
| Before | 13.3 scans/s | 5.2 | 322 |
| After | 14.0 | 14.1 | 0 |

Three changes were measured together. A node refuses a scan whose predicted wait exceeds 2 s. A client cancels the other nodes' parts of a failed page. And it runs
six pages at a time, so that its own pages do not displace each other. Refusing after a wait instead was rejected: the head of each queue would then be about to expire on another node.

A full scan sized its pages for 1 s. If visiting all shards takes longer, the pages stay at 1,000 keys, which would explain a scan of 380,000 keys that was unfinished after 100 s.
The target is now a third of the timeout. On the new storage engine that failure did not recur with either client: beside 3,000 writes a second, 402,000 keys of 700 bytes took 12.5 s, and 475,000 took 14.9 s with the
earlier client. The writes' p99 was 21.0 ms against 21.5 alone, and 39 against 33. The change has no measured gain.

## Bounds

Shards may read one page beyond a scan's end key. A lookup reads no block of a table in which no shard has the prefix.

An import fails unless each shard confirms at the end that no recovery has dropped its writes. It also looks for recoveries in the audit log, if a controller answers.
