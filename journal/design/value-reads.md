# Reading values from the log and from value files

## Problem

With [the log as the value store](value-log.md), a repair took 2.3 times as long as in 1cd1ebb, `verify` 2.2 times, a backup and a full scan 1.5 times, a rejoin
1.3 times and a get 1.26 times. The guess for all of them was one uncached `pread` for each value. Profiles found four different causes:

| Operation | Cause |
|---|---|
| Backup, `verify` | The benchmark compared a cold store with a warm one. Pebble wrote through the page cache, and the log does not. Even warm, 70% of `verify` is `preadv2` |
| Repair | Not a read. The controller assigns 32 replicas to a node, which then wait for one flush. Its rate was 14 times the base rate, or about 42 MiB/s under a light load |
| Full scan | Values were 22% of a node's time. The client sorted each page on one thread for half of the wall time, while the nodes were idle |
| Gets | Not the engine: a leader made no `preadv2` call in 4 s of that benchmark. See [Read latency](read-latency.md) |

## Roofline

One thread of a C program on the busy development machine, with random reads of 730 bytes from a file of 512 MiB:

| Method | Wall time, µs | CPU, µs |
|---|---|---|
| Uncached, one at a time | 85 | 35 |
| Uncached, after `FADV_WILLNEED` for 256 | 11 | 10 |
| `O_DIRECT` through AIO, 256 at a time | 13 | 4.7 |
| Loading everything in units of 32, 128 or 512 KiB, one at a time; for each 4 KiB | 18, 7.9, 4.6 | 7.8, 3.2, 1.9 |
| Cached, `preadv2` | 1.2 to 2.0 | The same |
| Cached, from a mapping | 0.15 to 0.44 | The same |

A node with 267 GB has about 930 value files, each with 216 KB of a shard, and 13 GB of log. A scan of random keys changes the file at nearly every value. So a page of
1,000 keys needed up to 2,000 waits in sequence, half of them for the tables of offsets. Overlapping them is worth a factor of 8.

A cold scan of a store that is all log has a limit that no prefetching removes. Its first shards touch every unit of the log, so the disk works first and the processors afterwards.

## Options

| Option | Result |
|---|---|
| A second iterator that starts the loads of the next values, only after a miss | Chosen. It changes no caller, and costs a cached scan nothing |
| Reading value files ahead once a window is sequential | Chosen. The second iterator was 37% of a cold scan of whole shards, and is now under 5% |
| Gets and short scans that fail with `ErrNotCached`, and are repeated after the others of their task | Chosen. Four workers had four reads in flight, and can now have 512. Only a test that counts the waits covers it; it was not timed |
| Reading the log back after each flush, at 16 MiB/s under load and 256 MiB/s when idle | Built, measured below, and removed by the commit "Do not preload the log". It allocates a page for every logged byte on every replica, which is the top kernel cost on small virtual machines. Limited to idle nodes, it would help only a small store |
| Mapping the files | Not built. A page fault cannot be preempted, so a hung disk would stop the garbage collector, and with it the heartbeats |
| Direct reads | Not built. At 77,000 a second they are far slower than units for a log that fits in memory, and value files would need 30 MB of buffers for each reader |
| `verify` from the checksums in the index | Rejected: it would no longer find a damaged value |
| Guessing that a value follows the previous one in its file, and checking only its CRC | Rejected: values that end with their own CRC all have the same one. It would save a third of a warm scan |
| Units of 4 KiB for a log above 1 GiB | Tried. With 1.3 GB, a cold scan fell from 187 to 56 MB/s on the busy machine. It is now 32 KiB |

The first prefetcher looked up an offset through the previous value's file, and so cached a valid block of the wrong table. The model test found that only because the
in-memory file system now reports every sixteenth read as uncached.

## Snapshot scans and queues

`BenchmarkScanAfterOverwrites` reads 500 keys after 3,600 overwrites of each. Single runs on the busy machine, in ms; a current page takes 0.8 to 1.0:

| Change, cumulative | Newest snapshot | Half an hour old | Oldest |
|---|---|---|---|
| None | 7.1 | 11.9 | 9.3 |
| The highest epoch of each table | 2.2 | 12.7 | 9.7 |
| Exponential search in the write buffer | 2.0 | 11.8 | 8.8 |
| A range of epochs for each block, in place of the second row | 1.5 | 7.7 | 3.7 |

What remains for an old snapshot is two blocks and one value for each key, where the current page is in the write buffer. One of the blocks has the end of one key's history
and the start of the next, so its range covers every epoch.

A scan for the head of a queue sorts and passes each new tombstone once, at about 0.25 µs each. The range that it has passed now survives flushes while scans extend it.

## Runs on a quiet machine

Alternating, in the order of the runs. The first table is of the build **with** the preload, so its "new store" rows are warm, and part of its repair's log was cached.

| | 1cd1ebb | With the preload |
|---|---|---|
| Backup of a new store, s | 1.47, 1.17, 1.23 | 1.35, 1.31, 1.31 |
| `verify` of it | 0.38, 0.49, 0.46 | 0.53, 0.55, 0.58 |
| Cold backup | 1.24, 1.44, 1.31 | 1.72, 2.02, 2.20 |
| Cold `verify` | 0.91, 1.05, 0.92 | 1.54, 1.71, 1.80 |
| Restore | 6.0, 6.2, 6.2 | 3.3, 3.9, 4.4 |
| Repair on 8 cores, MB/s | 143, 136, 142 | 144, 148, 137 |
| Write p99 meanwhile, ms | 132, 114, 143 | 61, 58, 77 |
| `verify` after that repair, s | 1.9, 1.9, 2.1 | 4.4, 5.0, 4.9 |

The next has no preload. The host had heavy contention in the first run of each, which includes the MB/s rows, and in the third of 1cd1ebb.

| | 1cd1ebb | Current |
|---|---|---|
| Scan of 1,000 keys, ms | 75, 31, 56 | 38, 36, 35 |
| With keys in every flush | 61, 42, 68 | 41, 37, 32 |
| At a snapshot | 123, 101, 127 | 87, 79, 71 |
| 902,000 keys | 2,749, 1,946, 2,307 | 1,715, 1,590, 1,308 |
| The same again | 2,673, 1,580, 2,180 | 1,608, 1,164, 1,374 |
| `BenchmarkScanScatteredShards`, 1.3 GB: every 16th shard, cold, MB/s | 96, 89, 84 | Value files 332, 358, 335; log 70, 72, 71 |
| Every shard, cold | 336, 299, 303 | Log 187, 217, 206 |
| Every shard, warm | 369, 369, 355 | Log 292, 326, 313 |

That run timed out before the other rows for value files. One run on the busy machine gave 274 MB/s cold and 634 warm, against 286 and 351.

The first table's measurements were then repeated without the preload, all on 32 cores. The host withheld one core on average in the first run of 1cd1ebb. Every requirement of the scenarios held.

| | 1cd1ebb | e5167e7 |
|---|---|---|
| Cold backup, s | 1.57, 1.80, 1.79 | 1.87, 2.04, 2.07 |
| Warm backup | 1.33, 1.13, 1.15 | 1.27, 1.27, 1.27 |
| `backup verify` | 0.37, 0.32, 0.35 | 0.38, 0.38, 0.47 |
| Cold `verify` | 1.41, 1.32, 1.26 | 1.70, 1.73, 1.68 |
| Warm `verify` | 0.46, 0.40, 0.35 | 0.57, 0.55, 0.58 |
| Restore | 5.4, 6.1, 5.9 | 3.8, 3.9, 4.5 |
| Repair of 1,000 MB, MB/s | 143, 138, 144 | 144, 142, 138 |
| Write p99 before; meanwhile, ms | 5.9, 4.7, 5.2; 19, 18, 23 | 4.3, 4.2, 4.3; 39, 37, 41 |
| Longest stall of that scenario, ms | 230, 381, 266 | 154, 177, 148 |
| `verify` after that repair, s | 1.7, 1.8, 1.7 | 2.7, 3.1, 2.6 |
| Rejoin with 1,000 MB, s | 6.35, 6.53, 6.55 | 6.08, 6.33, 6.35 |
| MB on the link, for 2.94 MB of changes | 4.85, 4.86, 4.85 | 5.18, 5.19, 5.08 |

The p99 during a repair was half of 1cd1ebb's with the preload on 8 cores, and is twice as high here. Both the build and the core count differ, and we did not isolate the cause.
The ratio of the cold backup fell from 1.5 to 1.1 only because 1cd1ebb was slower in these runs.

## Runs on the busy machine

The load average was about 38, so these show only large differences.

| | 1cd1ebb | 5ab34e4 |
|---|---|---|
| Cold backup, s | 1.89, 2.17, 2.23 | 3.04, 4.24, 2.66 |
| Cold `verify` | 2.21, 2.55, 2.18 | 2.73, 2.97, 2.27 |
| Warm backup | 1.43, 1.69, 1.57 | 1.33, 1.57, 1.43 |
| Warm `verify` | 0.39, 0.48, 0.49 | 0.63, 0.78, 0.58 |
| Rejoin with 400 MB, s | 4.17, 4.17, 4.16 | 4.16, 3.77, 3.75 |
| `chaos costly-requests`, one run: p99 over steady beside the transaction, batch, scan and backup | | 0.59, 1.23, 0.93, 2.46 |
| HTTP scan after 3,600 overwrites: current, ms | | 17.7, 6.3, 6.3 |
| Newest snapshot; half an hour old; oldest | | 6, 5, 5; 10.1, 8.5, 10.4; 8.5, 6.8, 7.8 |
| Head of a queue: median; maximum; with a start key | | 6, 6, 5; 117, 119, 83; 2.1, 2.3, 2.1 |
| `bench/store`, 1 million keys, thousand writes/s | | 277, 323, 309 |
| 380 million keys | | 172, 182, 188 |

`bench/store` had omitted the apply worker's `Prefetch`, so its rates are not comparable with earlier ones. The ratio is still 56 to 62%. The large store wrote six times the bytes, so an
unpaced merge ran beside each measurement. At 100 million keys without a merge, one run gave 84%.
