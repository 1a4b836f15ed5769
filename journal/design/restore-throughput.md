# Throughput of a restore

## Problem

A restore missed 200 MB/s a node even with its data directories in memory ([Backup throughput](backup-throughput.md)). It still does.

## Roofline

| Limit | Cost | MB/s a node |
|---|---|---|
| One disk for all nodes, at about 1.7 GB/s | 2.7 bytes written for each byte of a replica: the log, the store, zeros for 450 to 800 MiB of new segments, and compactions | 155 on 4 nodes, 78 on 8 |
| One flush at a time | Sorting, the copy into a Pebble batch, and compression, in sequence | About 240, measured |
| A link of 10 Gbit/s | The leader sends each byte to both secondary replicas | By calculation 312 on 8 nodes, and **42 on 60** |

So at 60 nodes the link is the limit, and table files staged on each replica would not help. Relaying within the secondary site would only double that figure.

## Measurements

1.51 GB of incompressible values in 256 shards, each key with a request ID, on 4 nodes. Three alternating runs. In the last run of the new code, the processors waited 81 s for their host.

| MB/s a node | 7fbf272 | c7e7207, with batches of 256 KiB |
|---|---|---|
| On one disk | 131, 118, 116 | 134, 126, 101 |
| In memory (not durable) | 167, 172, 161 | 181, 180, 154 |
| In memory, only the phase that writes keys | 216, 222, 210 | 243, 239, 195 |

About 2 s move no keys: 0.5 s check the files, 0.25 s hold the elections, and 1.3 s import the request IDs. On the disk, the difference is within the noise. Samples of goroutine
stacks found a flush running in 95% of the time or more, both before and after.

## Changes

None was timed alone, except the batch size.

| Change | Evidence | Result |
|---|---|---|
| Log segments get their own task queue | They waited behind flushes. One node had created ten segments of 1 MiB inside `Append` | Kept |
| Log buffers of up to 12 MiB are reused | Growing them was 416 of 1,758 MB of allocations | Kept. `growslice` still takes 4% of the CPU time |
| Unpaced table writes run in the background | Pebble's blob writer has an unbuffered channel, so compression stopped during every system call | Kept |
| The command decodes without copies | Decoding took 28% of its CPU time | Kept. User time for 377 MB fell from 4.8, 4.8 and 5.1 s to 3.5, 3.8 and 4.0 s, together with the larger batches |
| The command remembers each shard's leader | By reading: after a handover, every batch first went to the old leader | Kept |
| Batches of 768 KiB | gRPC clears 1 MiB for each message above 32 KiB | Reverted. 12.0 s either way, with 10% more bytes written. On a loaded machine it was slower |

| Not built | Reason |
|---|---|
| No history for restored keys | 7 to 11% of the CPU time, outside the flush. A restore of one prefix would end the snapshots of a live cluster |
| Shards in key order | Compactions take 4 to 10% of the CPU time, and do not rewrite values in blob files |
| Segments without zeros | The cost ends once the log has its full size |
| Larger blob blocks | Every get would read more |

A wrong guess was that the archive for lagging learners explained the size of a data directory. It held under 1 MB; the rest was log segments.
