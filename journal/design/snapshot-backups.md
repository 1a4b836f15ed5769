# Backups of one snapshot, incremental backups and revert

## Problem

A backup copied each shard from its leader, whenever that shard's turn came. One of 1.7 s, in sync mode, restored 73 credits without their debit. Every backup was
a full copy, and a mistaken mass delete could not be undone.

## Keeping the snapshot readable

A copy of 4 TB can take longer than `history_retention`.

| Option | Judgment |
|---|---|
| Fail when the snapshot expires | Such a cluster could never finish a backup |
| Open a view of every shard at the start | It pins every table file that compaction replaces meanwhile, cannot yield to a full disk, and is lost with its node |
| A durable hold in the controller | Needs its own cleanup after a killed command |
| A lease of one minute in each node's memory, renewed every second | Chosen. A restarted node may expire some history before the next renewal, but three other replicas have it |

The first version let the lease run out, which kept history for a minute after each command. It is now released, under a random ID.

In the first run at 20,000 shards, other programs filled the disk during the link outage. Both primary replicas dropped their history, and the backup failed, correctly. But it
named no reason for the expiry, because it did that only when all four replicas reported it. It now does if any does.

## What an incremental backup holds

| Option | Judgment |
|---|---|
| The last value of each changed key | Smallest, but restores only the times of the backups |
| Log entries | Logs are truncated long before the history expires, and a restore would have to evaluate conditions on versions that it has changed |
| The value of each changed key in each epoch | Chosen. Any snapshot in between is a filter on the epoch. A hot key costs at most one value for each snapshot |

A revision takes at most two lookups: the current value, and then one undo record. That is the bound of twice the changed bytes. It counts values, not disk blocks.
Request IDs have no index by epoch, so a node also scans those of the last 10 to 17 minutes, and sends only the new ones. 150,000 writes of 700 bytes gave 97 MB.

These are the bytes that 8 nodes read (`rchar`, minus the idle rate), in one run: 32 shards, 300,000 keys with 712 bytes each, all their request IDs still
remembered, and a cache of 8 MiB. With 256 MiB the cache hid most reads, even after a restart.

| Changes | Changed MB | Read MB | Ratio |
|---|---|---|---|
| 15,000 inserts | 10.68 | 18.25 | 1.7 |
| 15,000 random updates | 10.68 | 24.13 | 2.3 |
| 3,000 random updates | 2.14 | 10.37 | 4.9 |
| 100 inserts | 0.07 | 7.31 | 103 |

So the target is missed after a burst of writes. The constant 7 MB is about 24 bytes for each request ID; without it the first three ratios are 1.0 to 1.6.
An index by epoch would add a record to every write. Skipping old deduplication periods changes the shard record, and a period lasts 5.5 minutes. Neither was built.

If the history no longer reaches the previous backup, nothing records the deletions. The node then lists every key, and omits the value if its version is at most the highest in the
previous backup's shard: versions increase along a log. The restore compares each such version with the earlier backups before it writes. A forced recovery can drop
entries that the previous backup has, so that shard is copied whole.

A restore merges the sorted files of a shard, and writes each key once. Replaying the backups in turn would write hot keys thousands of times.

## Revert

The undo command of a consistent promotion restores old versions and ends earlier snapshots, so a live cluster cannot use it. A revert instead compares two snapshots, and sends
ordinary transactions with a condition on each key's version. It skips equal values, which makes it repeatable. It compares all shards before the first write, because history
expires shard by shard.

## Measurements

`bench/backup.sh 256 1000000 10000`, three alternating runs, with 8 nodes on one 32-core machine. The commits also differ in the write path.

| Seconds | 8 shards in progress (f0bb77a) | 32, and 2 for each node (4cfa32b) |
|---|---|---|
| Backup of 755 MB, idle | 2.73, 2.22, 2.35 | 2.07, 2.04, 2.64 |
| The same at 10,000 writes/s | 3.02, 2.07, 3.03 | 1.97, 1.88, 1.84 |
| Incremental backup of 97 MB | 3.83, 1.57, 1.00 | 1.58, 1.20, 1.16 |
| `verify` | 4.35, 2.76, 5.11 | 2.56, 2.22, 3.05 |
| Restore of 846 MB, 32 shards in progress in both | 8.94, 7.81, 6.86 | 8.14, 8.87, 8.68 |

The target of 200 MB/s for each node is missed: about 90 for backup, 150 for `verify` and 50 for restore. In profiles, Zstandard takes half of the backup command's CPU time and
receiving a fifth. A restoring node used 4.5 core-seconds for 264 MB: 24% in apply, 18% in flushes and compactions. So 200 MB/s needs over three cores a node on this path. Ingesting table
files on each replica would avoid most of that, and was not built.

`TestBackupsHoldOnlyPrefixesOfChains -shards 20000 -rate 3000` passed on an overloaded machine: 8 backups of 7 to 23 s and at most 134 MB, and 12 restores, in sync, with a node down,
in async and in sync-recover. In sync, no shard was read from the primary site.

[Backup throughput](backup-throughput.md) continues with these targets.

## Costs and bounds

- An incremental backup does not scan a shard without a write. For any other it reads about 24 bytes for each request ID since up to 5.5 minutes before the previous backup.
- A restarted node deletes no history for 30 s, so a running backup keeps its snapshot.
- A node installs 64 MiB of a restore at once, or one larger shard. The command succeeds only after it has read every shard's result back.
- A command that can record its start but not its end prints a warning, and keeps its exit code.
