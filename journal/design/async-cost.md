# The cost of async on a busy node

## Problem

[Isolation](isolation.md) ended with a primary node that used 0.92 of its core in async, before a catch-up had started. The aim was an async mode that is no dearer than sync,
and a write p99 in catch-up below twice that of sync. **Both aims are missed.** Longer rounds made async as cheap as sync, but raised the p99, and were removed again. Commit cfd7cef1 has them.

## Method

`bench/catch-up.py` with six one-core nodes, 2,000 shards and 30,000 operations/s, unless a row says otherwise. `perf` sampled the core of one primary node, and a temporary build logged
each tick's longest write and the count of collections. A ratio is the median of the seconds' p99, divided by that of sync.

The development machine had a load average of 100 to 190, and a sync p99 of over 100 ms, so only its shares of CPU time count. The latencies are from a second 32-core machine, with two to four clusters
side by side, alternately with dc4230ee. Its host withheld up to 545 s of processor time in a run. Most data was on tmpfs, because three clusters on one disk had log writes of 100 ms.

## Where the time went

Percent of the core, in one run of the unchanged build at 33,000 operations/s:

| | Sync | Async | Catch-up |
|---|---|---|---|
| Client sockets and peers | 27 | 20 | 22 |
| Raft, ticks and the log | 21 | 27 | 24 |
| Applies | 15 | 17 | 17 |
| Flushes; merges | 3; 0 | 9; 2 | 8; 4 |
| `MADV_COLLAPSE` | 5 | 6.5 | 5 |
| Garbage collection | 0.2 | 1.0 | 1.1 |
| Reading and sending the backlog | | | 3 |

The backlog itself is cheap. Part of the rise is the age of the store: the sync phase precedes its first merge. Flushes and merges ran in bursts of 15 to 22% each.

## Changes

| Change | What it gained by itself | Kept |
|---|---|---|
| Outside sync, rounds are 1 µs apart for each write of the last second, up to half of the usual p99 and 20 ms | Async took 0.73 to 0.80 cores instead of 0.90 to 0.91, and sync 0.81 to 0.86. That includes the next row, which is 0.01 there. The median write in async takes 7 to 12 ms instead of 4 to 5, and 9 to 12 in sync | No |
| Huge pages: each range is collapsed once, and outside sync for 1% of the time | 6.5% of the core to 0.5% in async on the loaded machine, and 1 to 5% to under 1% on the other | Yes |
| The debt of a flush counts its progress | None that four runs could show: 1.7 to 1.9 without it, and 1.3 to 1.9 in the other variants. It keeps entries in memory for longer | Yes, for its lower peak rate |
| The debt of a merge rises over 24 segments | The busiest second of merges had 10 to 15% instead of 16 to 22%, in different runs | Yes |
| Collections follow the ends of checkpoints, whose entries become headroom. The buffers of a mode switch are dropped | A collection every 7 s instead of 5.5 to 6, and 19 to 25 MB to scan instead of 30 to 35. Sync has 8.5 MB | Only the dropping of buffers |
| `GOMAXPROCS` equals the usable processors during that marking | See below | No |
| A source yields after 64 KiB instead of 128, and before it encodes and compresses | Not measured alone | Yes |
| No transfer moves to a follower while most sources are busy | 323 moves in 10 s instead of 2,406. With the moves, the backlog took 5 to 9% of the core instead of 2 to 5% | Yes |

**The collector decides the median second.** With three nodes that each collect every 5 s, half of all seconds have a collection. The runtime marks on every processor that it takes for idle,
which is four threads on one core. These are two quiet runs of four variants side by side:

| `GOMAXPROCS` while marking | Longest write of each collection in catch-up, ms | Ratio |
|---|---|---|
| 4 | 32 to 119; 26 to 99 | 1.62; 1.81 |
| 2 | 17 to 82; 26 to 158 | 1.82; 1.91 |
| 1 | 22 to 72; 14 to 39 | 1.47; 1.30 |
| dc4230ee, eight clusters | | 1.26 to 1.85 |

A third run with a sync p99 of 35 to 42 ms had 1.52, 1.33 and 2.01. The first row also had the moves. [An earlier test](isolation.md#third-series-why-async-cost-more-than-sync) had found no gain in this.

**Wrong guesses.** That longer rounds would lower the ratio as much as they lower the CPU time: they add their own 4 to 8 ms to the p99. That the disk caused the stalls of the development machine: they remained on tmpfs.

## Results

Ratios in catch-up, in the order of the runs. The first series had the rounds, the huge pages and the even debts, on a quiet host, with a cut of 30 s.

| Load | dc4230ee | First series |
|---|---|---|
| 30,000/s, primary site on the disk | 1.86; 1.53; 2.08 | 2.00; 1.61; 5.06 |
| Its p99 in sync, ms | 36; 17; 16 | 21; 14; 14 |
| 48,000/s, tmpfs | 8.98; 2.28; 3.53 | 2.92; 3.06; 3.66 |
| Its p99 in sync, ms | 88; 60; 40 | 60; 27; 43 |

The second series had all changes but the last, and a cut of 35 s. The host withheld 4, 545 and 224 s from dc4230ee, and 15, 468 and 200 s from the new build.

| Load | dc4230ee | Second series |
|---|---|---|
| 30,000/s, primary site on the disk | 1.73; 3.44; 2.75 | 3.08; 4.75; 9.37 |
| Its ratio in async | 1.38; 1.70; 1.12 | 1.25; 1.31; 1.16 |
| Its p99 in sync, ms | 35; 54; 44 | 19; 50; 23 |
| 48,000/s, tmpfs | 4.33; 5.04; 6.67 | 5.02; 5.30; 5.55 |
| 30,000/s, 8,000 shards, restart of the secondary site, tmpfs | 16.0; 15.5; 7.9 | 23.0; 15.6; 7.3 |

Both builds refused writes in most runs of the last two rows. The first row led to the last change. Only one of those runs was in sync after 25 s, and 17 to 23% of the writes were acknowledged in sync.

The second machine was not available for the last change. These runs of it are from the loaded one, with a cut of 22 s and the primary site on the disk. The third of each had a restart of the secondary site.
They rank nothing. Only the last was in sync after 19 s. It also refused 10,823 operations before the catch-up, at a load average of about 300.

| | dc4230ee | With the last change |
|---|---|---|
| p99 in sync, ms | 98; 63; 100 | 89; 107; 85 |
| Ratio in async | 1.78; 2.78; 1.36 | 0.50; 1.47; 4.94 |
| Ratio in catch-up | 1.68; 2.03; 1.49 | 2.77; 1.76; 1.76 |
| Highest resident size of a primary node, MiB | 855; 843; 833 | 1,080; 1,097; 1,042 |

The last row was a mistake: a collection before the end of a checkpoint counted its entries as live and as headroom. The added headroom now ends at the documented budget.
Two more runs on the loaded machine then had 823 and 738 MiB, a sync p99 of 26 and 81 ms, and ratios of 8.3 and 2.1 in catch-up.

The peak in sync, in alternating runs there, was 53,600, 42,800 and 47,700 operations/s before these changes, and 50,900, 49,200 and 50,800 with all but the last two.

## The final build on a quiet machine

`bench/catch-up.py --sync-seconds 15 --cut-seconds 30 --timeout-seconds 35` ran on tmpfs, with four clusters side by side on 32 cores, and builds without the compiler's profile. Three rounds alternated with dc4230ee, which ran twice in each.
The *variant* is cfd7cef1 without the longer rounds and without the collections at the ends of checkpoints. The first round of dc4230ee is in parentheses: the host withheld 17 s from it, and at most 3 s from the others.

| 30,000 operations/s | dc4230ee | cfd7cef1 | Variant |
|---|---|---|---|
| p99 in sync, ms | (76; 66) 22; 23; 21; 20 | 22; 20; 20 | 23; 18; 21 |
| Ratio in async | (0.84; 2.67) 0.87; 0.95; 0.85; 1.05 | 0.94; 0.97; 0.83 | 0.69; 0.79; 0.75 |
| Ratio in catch-up | (1.75; 1.63) 1.63; 1.24; 1.34; 1.57 | 2.29; 2.38; 1.38 | 1.62; 1.43; 1.31 |
| In its worst 10 s | (2.43; 1.81) 3.41; 1.35; 1.40; 1.91 | 2.42; 2.89; 1.87 | 1.71; 2.27; 1.36 |
| Cores of a primary node in async | (0.92; 0.92) 0.94; 0.93; 0.92; 0.92 | 0.83; 0.85; 0.81 | 0.94; 0.92; 0.92 |
| Time to sync, s | (29; 26) 26; 14; 14; 23 | 20; 32; 24 | 21; 27; 17 |
| Percent of the writes in sync | (26; 27) 27; 31; 32; 27 | 29; 25; 27 | 28; 27; 30 |
| Failed operations | (10,029; 0) None | None | None |

| 48,000 operations/s | dc4230ee | cfd7cef1 | Variant |
|---|---|---|---|
| p99 in sync, ms | (150; 137) 51; 53; 65; 63 | 50; 45; 54 | 55; 50; 38 |
| Ratio in async | (16.5; 21.4) 1.53; 2.01; 1.09; 1.46 | 1.52; 1.29; 1.22 | 1.30; 1.30; 1.25 |
| Ratio in catch-up | (7.88; 5.79) 2.46; 2.59; 1.33; 1.18 | 5.36; 5.23; 5.01 | 3.91; 3.21; 5.73 |
| In its worst 10 s | (14.0; 10.7) 3.19; 3.89; 2.49; 1.64 | 27.3; 7.94; 6.96 | 11.5; 12.4; 9.97 |
| p99 in catch-up, ms | (1,180; 792) 126; 137; 86; 74 | 270; 237; 269 | 214; 160; 218 |
| Cores of a primary node in async | (0.98; 0.96) 0.95; 0.94; 0.96; 0.96 | 0.93; 0.88; 0.86 | 0.96; 0.95; 0.95 |
| Time to sync, s | Over 35, and 33 in the last run | Over 35 | Over 35, and 30 in the last run |
| Percent of the writes in sync | (21; 21) 19; 19; 19; 25 | 19; 19; 19 | 19; 19; 26 |
| Failed operations | (444,573; 366,388) None | 42,574; 0; 0 | None |

**The two changes save a tenth of a core in async, and raise the p99 of the catch-up in all six pairs.** These runs do not tell which of them does that, so both are removed.
At 48,000 operations/s the variant is worse than the quiet runs of dc4230ee too, so a further change of version 6 has raised that p99.

A further series looked for that change, with a cut of 25 s. The host overloaded its first round, in which all builds had ratios of 1.3 to 5.2 and refused writes. These are the other two rounds. In each, the first two rows ran side by side, and then the other four.

| Build at 48,000 operations/s | p99 in sync, ms | Ratio in catch-up |
|---|---|---|
| dc4230ee, twice in each round | 58, 70; 66, 57 | 4.62, 3.29; 2.18, 3.12 |
| The variant, twice. It refused 16,135 and 55,927 operations in the first of these rounds | 71, 59; 58, 68 | 3.96, 8.23; 4.43, 3.28 |
| Without the even pace of flushes and merges, and the source's extra yields | 87; 66 | 4.04; 2.39 |
| Without the larger chunks, the moves and the spare rate of a catch-up | 181; 47 | 1.92; 1.42 |
| Without throttling verdicts and postponed following | 87; 46 | 3.46; 2.36 |
| Without all of those | 88; 64 | 2.90; 1.75 |

The regression repeats. [Its cause](../bugs/catch-up-loads-busy-sources.md) was the moves to sources that were just as busy, together with responses of 1 MiB.

## What stands in the way

- **At 80% of the peak the core is full.** Sync takes 0.92 to 0.95 of it. Longer rounds return 10 points of socket work, and the archive, the merges, the third voter and the backlog take them again.
- **With 8,000 shards, the arrival of the third voters takes over 13 s.** Each 400 ms costs an unpaced flush, and each write to an unprotected shard a visit: 7 to 13% of the core. Async was overloaded before the catch-up started, in five of six runs.
  In two runs on the loaded machine, a primary node also handed over all its leaderships. A restart of the secondary site was measured only together with this.
- **A collection still scans one pointer for each retained entry.** A list that keeps only the address in the log would remove two thirds of them, but needs a way to read entries that no flush has located yet.
- **A response of 1 MiB is 5 to 12 ms of a source's time.** Outside collections, the longest write of a typical second was 18 to 28 ms in catch-up, against 11 to 15 ms in async. A busy source now gets requests of 96 KiB.

Also not built: a log record instead of a flush for a new third voter, a lazy third voter, and one sync for a node's own round and its prompt answer.
