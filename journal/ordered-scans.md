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

Next: workers for reads of a snapshot, which share one, and a summary of each shard's key prefixes that flushes could build without a cost
per write. Only such a summary avoids the seeks. With data beyond the cache, each of them is a disk read.
