# The log as the value store

## Problem

With Pebble, a 256-byte write cost 3.6 KB of disk and 68 µs. The value was written to the log, to a table, again at each compaction, to the history when it
was replaced, and to the archive in an outage. The roofline of that format was 340,000 writes/s, and deletes halved the rate, because each one copied the old value into the history
and later deleted that record too. The simulation ran a map instead of the engine, so no seed executed the code that holds the data.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| What is a value's address? | The shard and log index, with a directory from those to files; or a position in this node's log | The position. It needs no directory entry for each write, and no second lookup for a get. The state machine does not know it when it applies an entry, so the flush asks the log for it. Addresses are local to a node, so an image carries values |
| Does the address change when the cleaner copies a value? | Rewrite the key; or keep the address, with a table in the new file | Keep it. The cleaner then writes no key, so it cannot race with a client's write, and a history record can share the address of the value that it preserves |
| Which values are live? | Count dead bytes at every overwrite and delete; or scan the runs that refer to the file | Scan. Exact accounting needs a lookup for every blind put, and a crash-safe counter whose error loses data. With a scan, an error in the estimates only wastes work. Each table lists its bytes in each file, so a file without references is removed unread |
| One tree, or one for each kind of key? | | One for each kind. Request IDs and change lists live for minutes, and a merge of user keys no longer rewrites them. A get searches only the runs of its kind |
| How does history expire? | A delete for each record; or a bound for each shard, which merges apply | The bound. It needs no write |
| Block cache? | | None. Indexes and filters are resident, and the kernel caches blocks. Every read verifies a checksum, so cached bytes cannot hide damage |
| Threads? | | None. Each job is a coroutine that its owner steps, so the simulation runs the production engine with crashes and flipped bits, and one scheduler paces it |
| Key index | Pebble through its public API; or our own sorted runs | The runs; see below |
| Send the leader's outcome of a condition to followers? | | Not built. Lookups are about 15% of the CPU on `heavy-deletes`, so the gain is at most 11%, and a leader with a damaged index would spread its error |

## The key index on Pebble

The commit "Build the key index on Pebble, for a comparison" has the variant, which was measured on the engine's first version. Both variants share the write buffer, the addresses and the cleaner. `payment-retention`, alternating runs, after only
one to two turnovers of the data:

| Index | Writes/s | CPU µs per write |
|---|---|---|
| Pebble | 62,500 to 66,800 | 237 to 246 |
| Sorted runs | 131,000 to 161,000 | 90 to 95 |

The threshold was 1.3 times, and the ratio is 2.4. More tuning of Pebble might narrow it.
The runs fell to between 80,000 and 115,000 writes/s for 10 s of every 30 in those runs, with a read p99 of 0.9 to 1.6 s at saturation.

## First comparison with 1cd1ebb

Commit 42a9fd2, three alternating runs. docs/using/performance.md has the current figures.

| | 1cd1ebb | 42a9fd2 |
|---|---|---|
| Peak | 240,000 to 256,000/s, 68 µs, 3.6 KB | 275,000 to 317,000/s, 52 µs, 2.45 KB |
| `heavy-deletes`, seconds 8 to 18 | 152,000 to 156,000/s, 110 µs | 284,000 to 311,000/s, 58 µs |
| Backup | 1.8 to 2.9 s | 3.3 to 3.9 s |
| Verify | 0.7 to 1.1 s | 1.9 to 2.9 s |
| Full scan | 3.1 to 3.9 s | 3.7 to 4.6 s |

The last three rows are the design's risk: a value that is still in the log costs one `pread`, because its neighbors belong to other shards. The cleaner sorts values by shard and key, but
these runs had only new data.

## Faults that the tests found

- A cache of the last flushed segment answered reads after the file below it was damaged, so the damage appeared only later, on another code path.
- A shard's size was estimated from whole blocks, and a small shard was charged for its neighbor's large values. Tables now mark the sizes at shard boundaries.
- The salvage's batch wrapper lacked the method that stores a value by its address.
- An idle node never sealed its last segment, so a deleted value stayed for ever. The log now rotates after 10 idle minutes.

## Independent review (model-labelled)

A model that did not write the engine read the flush, merges, the cleaner, the manifest, the write buffer, the read paths, the engine's runner and the log's retention. It did not
read the scrub, the sorting and hashing of changes, key summaries, the table builder or the pacers. Each finding has a test that failed before its fix.

| Finding | Effect |
|---|---|
| A deferred record did not shorten the cached empty ranges | A scan omitted it after an earlier scan had passed 64 tombstones around its key. Only shard records are deferred, and a node scans those at startup, so no user's key was affected |
| The log kept up to 12 freed segments for reuse while space was low | That is three checkpoints, more than the reserve of a small disk. They stayed until 10 idle minutes had passed. Spares from before the shortage still do |

It found no fault in these:

- Files and their names are synced before a manifest lists them, and both manifests are synced again at startup. A segment is renamed only after both have dropped it.
- `SetRecord` and the overwrite of its source are in one batch, and so in one flush. The cleaner sees the source or the copy. Views hold their version's files.
- A partial merge raises the start of all inputs at once, and keeps their range deletions until its last table.
- An entry that replaces another at its index has another version, so a flush cannot take the old address.
- `ENOSPC` in a merge or a cleaning removes its output. In a flush or a manifest it stops the node, and the restart removes unlisted files.

The race detector passes the tests of the engine, the tables, the log and the scheduler.
