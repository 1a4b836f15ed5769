# The tail on an aged store

## Problem

On 2-core machines, p99 went from 22 ms to 38 to 53 ms after two minutes. That is when eight memtables of 64 MiB have been flushed, and the first compaction starts.

## Roofline

One node of the aged run applies 4,000 writes/s of 670 bytes. These are estimates:

| Resource | Least needed | Available on 2 cores |
|---|---|---|
| Disk writes | 3.2 MB/s of log, 4.7 MB/s of flushes with the history, and about 10 MB/s to carry keys and small values through four levels | Hundreds of MB/s |
| Disk reads | About 40/s for false positives, and two or three for each of a leader's 100 reads/s | Thousands |
| CPU for storage | 30 µs a write: 0.12 cores | 2 |
| Time | The floor: p50 2.2 ms, p99 3.9 ms | |

No average is near its limit, so the tail comes from bursts. A compaction held one of two processors for seconds. The pacer slept after each 128 KiB, but Pebble
started the writeback only every 512 KiB, and left the last 1 to 1.5 MiB to the final sync.

## Changes

`CORES_PER_NODE=2 NODES=4 RECORDS=600000 DURATION=45s CACHE_MIB=64 bench/aged.sh` on a quiet machine, without cgo. The small cache makes compactions as frequent in 45 s as
in three minutes with the default. One run each, so differences below 10% are noise.

| Change, cumulative | p99 | p99.9 | Longest stall | Kept |
|---|---|---|---|---|
| Conditions through iterators, as before | 10.3 ms | 15.9 ms | 37 ms | |
| Resident filters (`key-filter.md`) | 9.3 ms | 13.5 ms | 20 ms | Yes |
| Pauses of three times the work, and writeback every 128 KiB | 9.1 ms | 13.0 ms | 29 ms | Yes |
| A base level of 16 memtables instead of one | 8.7 ms | 11.9 ms | 17 ms | Yes |
| Moves of 256 KiB instead of 2 MiB into the memtable | 8.8 ms | 11.9 ms | 19 ms | No |
| No scrub and no reclamation | 9.6 ms | 14.0 ms | 22 ms | No: they cost nothing measurable, although the scrub ran for only half of a run |

The floor's p99 was 3.9 ms in every run. The small moves were a wrong guess. So was the earlier size of the base level (`write-path.md`): Pebble counts separated values in a
level's size, so one compaction of level 0 overfilled it eightfold. The larger one wrote 6% more bytes in this short run.

## On separate machines

Eight 4-core machines, with a file in tmpfs that leaves 2.3 GiB of memory. The floor ran beside the load.

| Commit | Duration | p50 | p99 | p99.9 | Longest stall |
|---|---|---|---|---|---|
| 8cfed40 | 4 min | 8.7 ms | 23.7 ms | 40 ms | 80 ms |
| 8cfed40, new clients straight afterwards | 45 s | 11.2 ms | 185 ms | 244 ms | 324 ms |
| 2f66a85 | 30 min | 6.8 ms | 20.4 ms | 43 ms | 2.3 s |

- In the second run p99 was 70 to 183 ms for the first 20 s. We blamed a CPU profile, but the spikes began 8 s before it. The cause is unknown.
- Compactions took 36% of a node's CPU at 8cfed40, four minutes after the bulk load.
- The long run had no trend. Minutes 5 to 10 had 19 to 23 ms and minutes 15 to 21 had 12 to 14, and the floor moved likewise. Seventy other machines of ours were loaded at the same time.
- The stall came 16 s before the end. One secondary node timed out one primary node, and a handshake between them was reset. No other node noticed anything, so
  a fault of that one path is our guess. The disks had also just reached the level at which history is trimmed. A fault of one path should not cost 2.3 s; start there.
- Nodes declared themselves slow seven times in the run, with no injected fault.

## Not done

- Staggering compactions with leadership moved away, and fewer keys per write, were not tried.
- The aged run has not run on 2-core machines, where the tunnels take half of the processor time.
