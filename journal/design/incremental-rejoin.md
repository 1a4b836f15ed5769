# Incremental rejoin

## Problem

After a promotion, each node of the old primary quarantined its store and pulled every shard again. At 70% of 10 Gbit/s, 4 TB take at least 76 minutes,
and the cluster has one site for all of them. Nearly all of those bytes were in the quarantine directory on the same disk.

## Options

Only the last was built. The figures of the others are calculated.

| Option | Why not |
|---|---|
| Rewind to the fork and replay the log, as pg_rewind does | The promoted site must retain its log from the fork. 64 GiB on each node last 6.5 hours at 60,000 writes/s, and an outage can last weeks. It needs the old node's log back to the fork too, a fork point for each promotion, and a replay onto a state that is newer for some keys, which conditions and request IDs do not allow. Each of these is a new way to give a wrong answer |
| Undo locally from the history of snapshots | The history expires after an hour, the first release has none, and the deduplication clock cannot be undone. The log since the fork is still needed |
| Send the records whose version is above the fork | It misses deletes, which leave no tombstone, and the values that dropped writes replaced |
| Hashes of blocks or records, as rsync does | With 5% of the records changed at random, a block of 14 records differs half of the time. An 8-byte hash for each record costs 1.1% of the data, 44 GB, however little has changed |
| **Set reconciliation of each snapshot chunk** | Chosen |

The source sends what is recent by version or epoch, and a rateless sketch of the rest. The receiver rebuilds the source's chunk and compares the checksum.
This is a compression of the existing snapshot, with the old store as its dictionary, so no protocol changes and the Spin models needed nothing:

- The node has a new identity and new replicas, as before (I9).
- The old store is only read. The export guard is unchanged, and an export still works after the rejoin (I11).
- A crash loses staged chunks, as in any snapshot.
- There is no fork point. Repeated or missed promotions, imports, rollbacks and damage change only the cost.

## What it costs

Both nodes read the whole shard, and the rejoining node writes it again, beside the old store. A rejoin therefore takes as long as a node's repair within a
site, on all nodes at once, and needs twice the data on disk, as before. A rewind in place would avoid both. It would also destroy the only copy of the
dropped writes, and needs its own crash recovery.

Mean symbols of 12 bytes for a difference of d hashes, in 20 trials: 7.2 for d = 4, 45.9 for 30, and 707 for 500.

Bytes in both directions for each changed record of 734 bytes, before compression, with 300 of 6,000 records changed (`TestDeltaSizeFollowsChanges`):

| | Insert | Update | Delete |
|---|---|---|---|
| After the promotion | 1.15 | 1.24 | 0.22 |
| Dropped by it | 0.01 | 1.06 | 1.06 |

An update also leaves an undo record with the old value, which would double its cost. That record is sent as a key and a hash, because the old store has the value.

## Measurements

`twinkv chaos rejoin-incremental`, 8 nodes on one shared machine, with no load during the rejoin. Link bytes are all traffic in both directions. A tenth
of the changes are dropped writes, and updates of hot accounts coalesce, which explains ratios below 1.

| Shards | Link | Data | Changes | Transfer | Link bytes | Ratio | Seconds |
|---|---|---|---|---|---|---|---|
| 256 | 100 Mbit/s | 148 MB | 7.3 MB | Full copy | 174, 175, 181 MB | 24 | 21.7, 21.7, 22.3 |
| | | | | First version, alternating with those | 8.0, 10.6, 10.1 MB | 1.09, 1.45, 1.38 | 3.3, 5.7, 5.9 |
| | | | | With the learner's delay | 7.0, 7.1, 7.1 MB | 0.96 | 3.0, 2.5, 3.1 |
| 2 | Not reduced | 296 MB | 14.7 MB | First version | 13.4 MB | 0.91 | 4.5 |
| 256 | | 296 MB | 14.7 MB | First version | 13.6 MB | 0.93 | 2.9 |
| 20,000 | | 296 MB | 14.7 MB | First version | 47.8 MB | 3.26 | 19.7 |
| 20,000 | | 533 MB | 26.4 MB | First version | 56.5 MB | 2.14 | 20.1 |

The last two rows miss the target of 1.3. Each shard has a fixed cost of about 1.7 KB: 0.45 KB of catch-up traffic, and 1.3 KB on the other lanes, which carry
its membership changes and recovery marker. By extrapolation, 20,000 shards meet the target from about 90 MB of changes, which is 2 s of the peak load.

## The fixed cost of a shard

A simulated rejoin of 1,000 shards sent, for each shard, 1,140 bytes of Raft frames, 500 of catch-up, 260 of control messages and 130 of heartbeats. The guess had been
retries, and a traced shard had none: its 25 messages add two learners, move the vote and commit the marker. Merging steps would save a few of them, and change safety rules.
But all shards send nearly the same bytes at the same time, so frames that cross the link outside sync mode, and hold no write, are now compressed with zstd.

At 20,000 shards, one run each. The second row's first figure is that of the table above.

| Changes | Link bytes before | After | Ratio before and after |
|---|---|---|---|
| 2.9 MB | 34.1 MB | 15.7 MB | 11.6, 5.4 |
| 26.4 MB | 56.5 MB | 38.8 MB | 2.14, 1.47 |

The fixed cost is now about 0.65 KB, and the target of 1.3 is still missed at 26 MB. By extrapolation it is met from about 40 MB of changes. Catch-up alone has a ratio of 1.23.

A later run with 26.4 MB of changes sent 42.1 MB, a ratio of 1.59, of which catch-up was 1.31. The scatter width of 4 is not the cause: width 1 gave 1.57 and 1.31.

## What went wrong

- **Learners crossed the link too.** In one run, 192 of 256 shards crossed twice. A leader creates the learner before its node has the layout or a heartbeat
  of the site's voter, so it chose the remote source. A full copy had hidden most of that, because it reconsiders its source after 3 to 6 s; a delta has finished by then.
  An empty replica now waits up to 3 s in those two cases.
- **One lost frame caused a full copy.** The puller discarded its exchange but kept the fragments of an answer. The source completed that answer, and the puller
  refused it. The simulation with frame loss found it, through its bound on link bytes; the checksums were right.
- **An export failed while a node read its quarantined store.** Pebble locks a directory exclusively even to read it. Readers now rely on the shared directory lock.
- **The test of placement proved nothing.** The regular placement reproduces the old one if no replica has moved, so removing the use of the former nodes
  failed no test. One node that misses the promotion is enough to shift the others, and that is the test now.
- **The simulation first seemed to send each update twice.** The guess was that undo records of the promotion's own epoch were not sent as references. That was
  changed, to no effect. The cause was the promotion checker, which retries every dropped write in the new generation.
