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

## Not done

- The doubling itself was not reproduced here, where no tunnel takes half a core. Its cause is inferred from the timing. The 30-minute run on separate machines is missing.
- Staggering compactions with leadership moved away, and fewer keys per write, were not tried.
