# Applied state

Every write is applied on four replicas, with a new request ID each time. It changes three Pebble keys: the value, the request ID and the shard's
record. All figures come from a shared 32-vCPU EPYC VM under other load. Variants ran at the same time or directly after each other, mostly once, so
differences below 10% are noise.

## Pebble options

`go test ./internal/storage/kv -run '^$' -bench 'Apply/^insert$' -benchtime 1000000x`: 1,333 shards, 700 random bytes per value, a 34 MiB cache, before the write
buffer existed. CPU includes flushes and compactions.

| Change, alone | CPU µs per put, without and with | Bytes written per put | Kept |
|---|---|---|---|
| Value separation | 19.8, 20.8 to 20.7, 20.8 | 2,155, 2,196 to 1,004, 986 | Yes: 60 nodes share one disk |
| Table writes of 128 KiB instead of 4 KiB | 22.4, 23.2 to 19.6, 20.9 | Same | Yes |
| Tables of 16 MiB instead of 2 MiB | 18.3 to 16.2 | Same | Yes |
| L0 compaction threshold 8 instead of 4 | 18.3 to 17.5 | Same | Yes |
| L0 compaction threshold 16 instead of 4 | 18.3 to 16.6 | Same, with 9% more disk space | No: more tables per read |
| No compression | 21.1 to 20.3 | 1,003 to 1,076 | No |
| Blocks of 16 KiB | 21.1 to 20.0 | Same | No: each read loads more |
| The three keys of a shard adjacent | 19.6, 20.9 to 20.7, 20.8 | Same | No |

The last one was a wrong guess: adjacent keys were expected to share their memtable search.

## Memtable insertions

The benchmark understated them, because it keeps the CPU caches warm. On a real node at 4,000 writes/s, a batch holds few writes, and the skip list
search cost 11.5 µs per write, nearly all cache misses. So committed batches now wait in a buffer, and move into Pebble together on another goroutine.

| Change, alone | Load (4 nodes) | Before | After |
|---|---|---|---|
| Buffer of 1/16 memtable, unsorted | 4,000 writes/s, 1,333 shards | 20.1 µs per replica write, all in the apply worker | 11.7 µs, of which 6.8 in the apply worker |
| Sorted, and 1/8 memtable | Peak (125,000 writes/s), 20,000 shards, 256 bytes | Moves 6.4 µs, flushes 2.5, whole node 25.3 | Moves 2.7 µs, flushes 1.6, whole node 20.7 |

Peak throughput did not change with sorting (126,700 and 124,600 writes/s): the nodes used about a third of their cores, so storage CPU was not its limit.

Not built: one sequential record per batch for request IDs and shard records. It would leave one random key per write. But it needs an exact index of all
request IDs in memory, which has no bound and must be rebuilt before the node serves, and a snapshot of one shard would read the records of all.

## Request IDs

Records are grouped into periods of a shard's own clock, so a period expires with one range deletion and all replicas agree. One Bloom filter per period
avoids the lookup for a new ID: fewer than 2% reach Pebble. After a restart, each lookup adds 512 stored IDs to a filter, so startup reads none.
Expiring by `Entry.Time` directly was rejected: one forward jump of a leader's clock would erase the whole window.

## Reclaiming overwritten values

4,000 writes/s over 100,000 keys (73 MB live) on a real cluster. Size of one node's applied state in MB, every 20 s:

| Minimum age for rewriting a blob file | Size |
|---|---|
| 5 min | 50, 106, 163, 220, 276, 335, 381, 435 |
| 30 s (chosen) | 51, 95, 131, 148, 166, 172, 177, 178 |
| 30 s, L0 threshold 4 | 55, 103, 120, 151, 163, 173, 170, 177 |

Pebble rewrites blob files only when no other compaction is due. The `overwrite-uniform` benchmark saturates its single compaction, and ended at 940 to
1,000 MB for the same keys even with an age of 1 s. A reference depth of 20 instead of 500 gave 637 MB there, for 20% more bytes written; it was not
kept, because it also rewrites values that are never overwritten.

## Assumptions checked in Pebble 2.1.7

| Assumption | Finding |
|---|---|
| `Flush` makes earlier commits durable without Pebble's log | Yes. A test with a crashable file system checks it, and that batches stay atomic |
| A failed flush returns an error | No: it is retried forever while `Flush` waits. The engine fails at the first background error |
| `Logger.Fatalf` may return | No. The engine records the failure and blocks that goroutine |
| Corruption is reported as an error | Not for blob files: a missing or damaged one panics. Reads recover; a compaction's panic is found in the crash report at the next start |
| `Get` returns the error of a blob read | Only through its `Closer`, which the engine checks |
| A damaged manifest fails `Open` | Not always, since a damaged end looks like a torn write. The node compares applied indexes with its log |

The write buffer has since replaced the memtable ([write-buffer.md](write-buffer.md)).
