# Disk space

## Problem

Puts filled every disk, all nodes exited, and none could restart. Deleting would not have helped: Pebble compacts when levels fill, and a delete is a few bytes.

## Reserve

A delete needs space before it frees any, so leaders refuse puts while any reachable member is within two reserves of a full disk. The alternative was to let
a full follower drop entries. It would then miss the deletes too, and never recover. The price is that one full node blocks puts to its shards, which a
stopped node does not. Catch-up continues down to one reserve, so that a slightly lagging member still receives deletes.

A threshold cannot hold against another program, so a ballast file covers the replay and one flush. On 200 MiB volumes, put 2,106 of 50 kB was refused. All
four nodes were killed and the volumes filled to the last byte. They restarted and served every key, and puts resumed 24 s after 90% of the keys were deleted.

## Reclaiming

| Option | Judgment |
|---|---|
| Compact everything on a timer | Rewrites the keys of 267 GB to free a megabyte |
| Count tombstones | Misses overwrites, and does not know the size of what was deleted |
| Read the old size at each write | Adds a lookup to the write path |
| **Sample the old sizes while batches move into Pebble** | Chosen. About 250 lookups for 40,000 changes, and no blob is read |

Pebble looks for blob files to rewrite only after an event, so an idle node closes an empty snapshot every 10 s. Archives were trimmed only at
checkpoints, which an idle node never reaches; a timer does it now.

| Case, on four local nodes | Applied state of one node |
|---|---|
| All keys deleted, then 200 writes/s for 90 s | 453 MiB to 4 MiB |
| Every second key deleted, no further write | 95 MiB to 52 MiB within 30 s |
| Archive after a link outage, no further write | 172 MiB to 103 MiB within 45 s |

`BenchmarkApply/insert`, alternating on a shared machine, took 12.6, 12.4 and 11.9 µs of CPU per write without sampling, and 12.1, 12.2 and 12.9 with it.
Those runs end before the first scrub or reclaim round. Nothing was measured on a store of 267 GB.
