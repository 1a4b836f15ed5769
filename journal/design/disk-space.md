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

## Catch-up on an exhausted disk

`disk-full` hung in one of two runs. The first guess was that the deletes which would free the space were in the backlog. The scenario has no such deletes: another file
fills the disk. The cause was the unconditional pause below one reserve. A leader pushes up to 4 KiB of missed entries, and a replica must pull anything more, so one
such shard blocked the recovery although the whole ballast was free. With `--rate 8000 --shards 64`, the one run before the fix hung.

| Option | Judgment |
|---|---|
| Pause at a lower threshold | Moves the deadlock, and spends the space that deletes need |
| Pull only the shards whose source is smaller | A source's size includes its history, so it shows no delete for an hour |
| Discard the stale replica, and copy an image | Needs no space, but discards a copy that a promotion may need. Not built |
| **Admit whole shards within a budget of net growth** | Chosen. A finished shard has applied its deletes, and refuses puts again. If none fits, the transfers also probe for images |

The first version passed its simulation tests at one seed. Twelve seeds found the first two of these faults, and twenty the third:

- A secondary node that returned exactly at the floor, and could not catch up, stopped the floor for ever. No history expired, so its images never shrank. The floor now treats a node with
  `catch-up-blocked` like one that is down. A node that stalls there for another reason still holds it.
- Pulled bytes take their space only at the next flush, so the budget admitted every shard before it fell. They are now charged in advance, for 10 s.
- An entry that arrived in fragments was not charged. A wrong guess blamed the sweeps, which run twice as often as the limit is renewed.

Limits: a shard whose backlog and image both exceed a fifth of the headroom stays blocked, even if it would fit without its old copy. That is 512 MiB with a reserve of 2 GiB, or 102 MiB with only
the ballast. Entries that a leader pushes, because a commit waits for the replica or because they were queued before it stopped, bypass the budget.
