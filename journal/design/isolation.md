# Keeping the foreground apart from the rest

## Problem

On six one-core nodes at half of their peak, write p99 in a catch-up was 4.7 times that of sync. Pacing alone [had failed](../bugs/catch-up-doubles-latency.md).
In a profile of a primary node in catch-up, applies took 24% of its time, flushes and merges 18%, visits of leaders 11%, and the garbage collector's marking 1.2%.
A write waited in one apply queue with the entries of followers, and shared its core with up to eight background threads at each hand-off.

## Method

Six nodes, each pinned to one core, 2,000 shards, `payment-lifecycle`, and one virtual disk for all, on a 32-core machine that ran nothing else. A p99 is the median of one-second values, in ms.
A temporary build switched each change off. Each figure is one run.

## First series: the processor

Three clusters ran side by side at 30,000 operations/s, with the old archive. That overloaded the disk: no catch-up finished, so only sync and async rank the changes.
The first run of the first three rows fell into a period in which the host withheld processors.

| Build | p99 in sync | p99 in async |
|---|---|---|
| Unchanged | 35, 23 | 163, 61 |
| No planning or visit for a shard whose member pulls | 34, 20 | 175, 70 |
| Also an apply queue for led shards | 39, 18 | 116, 48 |
| Also a gate: background steps wait while the loop or a foreground task runs | 20 | 75 |
| One `sched_yield` before each step instead of the gate | 18, 17 | 45, 30 |
| Both | 17, 17 | 69, 42 |
| Both, with `GOGC=400` | 17 | 37 |
| Both, without third voters | 17 | 31 |
| Both, with engine steps of 64 KiB instead of 256 | 16, 15 | 16, 37 |
| The gate, and `sched_yield` until no thread waits | 16 | 43 |
| That without the gate | 17 | 21 |
| **The same with steps of 64 KiB** (chosen) | 15 | 32 |

The gate added nothing, and needed to know the number of usable processors. The kernel knows which threads wait, including the log's and its own. The first change acts only
in a catch-up, so its gain was not measured alone. The sort of a flush, 50 ms without a step, got steps afterwards.

A shard changes its apply queue only while it has no unfinished operation. A barrier was rejected: at a failover all led shards would wait behind the followers' backlog.

## Second series: the disk

Two clusters ran side by side at 26,900 operations/s, half of the lower peak, with the [new archive](ranges.md). A node also counted, for each tick, its late writes and what else was running.

| Build | Sync | Async | Catch-up | Heal to sync, s |
|---|---|---|---|---|
| As above | 13, 12, 13 | 21, 16, 17 | 345, 33, 176 | 37, 19, 27 |
| Rounds 5 ms apart outside sync | 15, 12 | 47, 19 | 355, 321 | 37, 27 |
| Also pauses that fall linearly with the debt, not with its square | 12, 13 | 14, 12 | 57, 92 | 19, 23 |
| Also a debt of 0.3 for a checkpoint's flush | 12, 13 | 17, 12 | 310, 66 | 28, 27 |
| That with `GOGC=400` | 13 | 15 | 219 | 27 |
| Rounds of 5 ms and that debt | 13 | 15 | 236 | 24 |
| Rounds of 5 ms, without third voters | 12 | 15 | 85 | 24 |

The nodes used only 0.75 to 0.91 cores in those catch-ups. In the slow ones, half or more of all ticks had a log write above 8 ms, against 1% in sync. The disk was saturated, most of all once the source's
deadline of 15 s had passed: it then required twice the rate of its log, which with third voters is six times its own writes. A faster source bought no earlier end.

So the linear pauses were kept, and the source's required rate now yields at 1.6 times the usual p99, down to twice its own writes. Fixed rounds were not kept: they would add
2.5 ms to each write of an idle cluster that runs in one site for weeks, and alone they showed no gain.

## The result, and what is open

One cluster ran alone, alternately with f9047694; [the manual](../../docs/using/performance.md#catch-up) has the table. The ratio was 2.65, 2.01 and 1.50, against 9.2, 9.9 and 3.7. The factor of 2 is not kept.
Alone, the disk is not the limit: a primary node uses 0.70 to 0.77 cores in sync, 0.89 to 0.93 in async, and 0.91 to 0.93 in catch-up. Work that yields then runs into its debt.

**The limit of 1.6 times trades the time to sync for the ratio.** One run without it had a ratio of 1.98 and was in sync after 17 s, which suggested that it was a mistake. Three alternating runs of
8005b3b7 at 30,000 operations/s did not confirm that. No operation failed, and async had 0.9 to 1.3 times the p99 of sync.

| | Ratio in catch-up | In its worst 10 s | Heal to sync |
|---|---|---|---|
| With the limit | 1.81; 1.92; 2.22 | 3.4; 3.0; 3.8 | 28.5 s; 26.1 s; stopped at the disk limit after 35.7 s |
| Without it | 2.88; 2.07; 3.65 | 4.4; 2.5; 4.9 | 17.9 s; 15.7 s; 16.8 s |

It stays, because the factor of 2 comes first. Next steps, in order:

1. Compare both variants at 80% of the peak. Taking the baseline from the async period before the heal would count only the catch-up's own effect.
2. Lower the CPU of async, which leaves no room for a catch-up. At 8,000 operations/s it was 0.39 cores against 0.23 in sync, probably because its rounds are shorter. Longer rounds only on a contended processor were not tried.
3. Profile 8,000 shards, where async alone had 2.3 times the p99 of sync.

An old backlog and separate machines were not measured.

## Third series: why async cost more than sync

The same cluster on 8 cores of a busy machine, partly on tmpfs, with a temporary build that logged each node's latencies, syncs and collections every second. Each figure is one run.

**Most third voters copied all data.** The writes between the cut and the join, about 116 KB for each shard, exceeded its 96 KB of the join backlog. Such a voter's log does not connect to the secondary's, so it
pulled an image and then applied every write, if a third of its disk was free. Installing images was a quarter of a primary's allocation 10 to 22 s after the cut. Shards now share a reserve of 256 MiB.

**The garbage collector makes the tail.** Of the 14 worst node-seconds in async, 12 had a collection, with a p99 of 15 to 119 ms against a median of 7. Marking took 20 ms in sync and 60 to 98 ms in async, because
memory then holds each entry until its checkpoint. One collection made about 500 writes later than 20 ms, and one ran every 5.5 s: that is 1% of the writes.

| Change | Result | Kept |
|---|---|---|
| Start each collection early, so that no write assists it | Median of the longest write in a collection: 36 ms | No |
| The same with `GOMAXPROCS` at 2, or at 1, during marking, and sleeping workers | 36 and 39 ms. With 1, log writes waited up to 60 ms for the thread | No |
| 192 MiB more headroom, within the documented budget | It should nearly halve the frequency. Measured only together with the reserve | Yes |
| Rounds 5 ms apart outside sync while workers wait for the processor | 0.75 cores instead of 0.84, but a median of 6.1 ms instead of 2.0. The source then took its writes for late, and the catch-up needed over 35 s instead of 15 | No |

**Async cannot be cheaper than sync on these nodes.** A primary node logs three entries for each write instead of two, archives them, and is a prompt voter. Of 22 more points of a core in one profile, 7 were system calls
for 1,010 log syncs a second instead of 357, 4 a merge, and 2 the flush of the archive. The syncs cost only time that is spare, since rounds lengthen under load.
Without entries, a third voter would cost nothing, but an outage's writes would then have no third copy.

With the reserve, the headroom and the [relay](relay.md), three runs on a quiet machine had ratios of 1.42, 1.78 and 1.59; [the manual](../../docs/using/performance.md#catch-up) has the table. The three changes were not measured singly there.

**An old backlog.** One run on tmpfs and a busy machine had 45 s of writes in the cut, 20 idle minutes and 15 more seconds of writes. The p99 was 14, 19 and 28 ms, a ratio of 2.04, and sync returned after 45 s without a failed write.

**The source's limit overreacts.** Its share halves in each tick with many late writes, and doubles in 0.7 s. One collection therefore costs about 3 s of the catch-up, which did not cause it. A smaller step was not tried.

Next: keep no pointer to the data of an entry that only a follower's archive needs. That would remove two thirds of the extra marking.

## Fourth series: without garbage collections

The third series blamed the collector. This one tested that with `bench/catch-up.py`, a cut of 38 s and a catch-up of at most 23 s. Three clusters ran side by side, one on the disk and two on tmpfs.
**The host withheld 97 to 627 s of processor time in each run of 83 s, and the p99 of sync ranged from 20 to 2,400 ms.** So the runs rank no small change. Each row is one run. The rows are the six of 18 runs with a sync p99 below 65 ms. The others included all four of the unchanged build, and six of them had failed operations.

| Variant | Load, shards, storage | p99 in sync, ms | Ratio in async; catch-up; its worst 10 s | Cores in async; catch-up | Heal to sync |
|---|---|---|---|---|---|
| `GOGC=600`, smaller steps | 30,000, 2,000, disk | 50 | 1.2; 2.3; 4.6 | 0.92; 0.94 | Over 23 s |
| `GOGC=600`, smaller steps | 45,000, 2,000, tmpfs | 62 | 3.7; 5.5; 6.7 | 0.96; 0.98 | Over 23 s |
| `GOGC=600`, smaller steps | 30,000, 8,000, tmpfs | 20 | 4.1; 3.6; 4.0 | 0.92; 0.94 | Over 23 s |
| Slabs, smaller steps | 30,000, 2,000, tmpfs | 41 | 0.8; 1.3; 1.3 | 0.94; 0.95 | 14 s |
| Slabs, no limit on the source | 30,000, 2,000, disk | 21 | 1.7; 2.5; 2.6 | 0.93; 0.93 | 15 s |
| Slabs, no limit on the source | 30,000, 2,000, tmpfs | 20 | 1.8; 3.1; 3.2 | 0.94; 0.94 | 16 s |

- **Removing the collections does not keep the promise.** With `GOGC=600` the three primary nodes together collected at most three times in a catch-up, and never in the one with 8,000 shards. That variant pays 9,000 page faults a second instead, so it is no exact bound.
- **Slabs** copied requests and frames into shared arrays of 256 KiB, so that marking would look up a few hundred objects instead of one for each request. Marking took 72 to 87 ms in async, against 95 ms in the one comparable run without them. One retained entry would pin a whole array, so they were not kept.
- **Smaller steps** lowered the source's share by at most 15% in a tick instead of 50%. The share still fell to between 0.02 and 0.12 in two runs with `GOGC=600`, so the writes were late for longer than any step explains. Not kept.

**The limit is the processor in async, before the catch-up starts.** A primary node then uses 0.92 to 0.96 of its core, and in the run at 45,000 operations/s async alone had 3.7 times the p99. No pacer of the catch-up can return that time.
These profiles are of 10 s of one primary node at 14,000 operations/s, on tmpfs and a busy Xeon machine. The last two columns had the slabs.

| Seconds of CPU time | Sync | Async | Catch-up | Catch-up with 8,000 shards |
|---|---|---|---|---|
| All | 3.23 | 4.21 | 4.62 | 5.33 |
| System calls | 0.97 | 1.44 | 1.42 | 1.51 |
| Applies | 0.78 | 0.85 | 0.78 | 0.97 |
| Flushes and merges | 0.29 | 0.25 | 0.32 | 0.32 |
| `MADV_COLLAPSE` of a heap that has grown | 0.19 | 0.47 | 0.09 | 0.04 |
| Reading, compressing and sending the backlog | | | 0.50 | 0.55 |
| Visits of leaders | | | 0.16 | 0.24 |
| Background marking | | | 0.03 | 0.08 |

The source's row is about 3 ns for each byte, without the cost of retaining it. Compression is 0.18 and 0.08 s of it.

**Allocation.** Received requests and frames are 35 to 60% of the bytes, and the rest is spread widely. Four other sources were removed together: a map for each conditional write, a closure for each write's lag, the array of the hedge queue,
and the growth of a response. At 10,000 operations/s, one run each, a primary node went from 26,100 to 16,900 objects a second in async and from 56,000 to 43,000 in catch-up. Its bytes went from 15.1 to 14.1 and from 23.1 to 20.0 MB/s. No gain in latency was measured.

Next steps, of which none was tried:

1. Spread a flush over more of its interval. Its debt is twice the fill of the next segment, and reached 0.6 to 0.7 in a typical second. That requires six to nine times the rate of the log, on a core with 7% to spare.
2. Pace `MADV_COLLAPSE` like other background work. It takes a fifth of a core while it runs, and the heap grows at the start of an outage.
3. Let a third voter be the prompt voter only when the other one is slow, or lengthen the rounds of async only as far as those of sync. Async has up to three times the log syncs of sync.

### The result

`taskset -c 0-15 bench/catch-up.py --sync-seconds 12 --cut-seconds 40`, three alternating runs of builds without profile-guided optimization. One cluster ran alone on the disk, and the host withheld less than 1 s in each run.
A run of f9047694 ended 11 s after the heal, and one of 80466721 in sync or after 31 s. No operation failed.

| | f9047694 | 80466721 |
|---|---|---|
| p99 in sync, ms | 24.3; 17.0; 26.3 | 18.8; 14.2; 17.9 |
| Ratio in async | 2.73; 1.76; 2.74 | 0.55; 1.41; 1.12 |
| Ratio in catch-up | 12.9; 3.56; 7.88 | 1.31; 3.23; 2.41 |
| In its worst 10 s | 13.9; 3.86; 8.45 | 1.36; 4.86; 4.60 |
| Heal to sync | Over 11 s | 11.3 s; over 31 s; 30.0 s |
| Cores of a primary node in async | 0.88; 0.85; 0.91 | 0.87; 0.92; 0.92 |
| Cores of a secondary node in catch-up | 0.38; 0.32; 0.35 | 0.90; 0.47; 0.61 |

**The factor of 2 is missed in two of three runs, at half of the peak.** The third series had 1.42 to 1.78 with a longer cut. That build did not run beside this one, so a regression since then is not ruled out.
The outcome has two modes. With 0.87 cores in async the catch-up ran at the secondary nodes' limit and was short. With 0.92 the secondary nodes were half idle, which suggests that the sources had slowed down, and the p99 stayed high for three times as long.
So a slower source does not buy the ratio once async fills the core. A baseline from the async period, the first of the second series' next steps, would at least keep the catch-up short.

80% of the peak, 8,000 shards and the stalls were not measured again on an idle machine. `TestKnownIssueCatchUpNearPeakDoublesLatency` ran once on tmpfs and a busy one, at 34,232 operations/s: 4.8 times in async, 2.0 in catch-up and 2.6 in its worst 10 s.

## One pacer

The puller had a token bucket of its own. It now uses `maintenance.Pacer`, like backups, costly reads, snapshot scans, sources and control messages. What remains of it is `byteWindow`, which paces nothing: it bounds the bytes
of every second, including the responses in flight, which a token bucket cannot. A node that runs late charges its requests up to 100 ms earlier. The change is not meant to alter any rate, and the tests of the budget are unchanged.

## Not built

- **Reuse of received frames and requests.** Nearly all their bytes are entries, which the Raft log, the apply queue, the write buffer and catch-up jobs refer to for an unbounded time. One missed reference would
  replicate wrong data with a valid checksum. `GOGC=400` bounds the gain, and it was within the noise. Socket backlogs and the buffers of new files have a known last use, and are reused: they were a sixth of a source's allocation.
- **A cheaper protocol for third voters.** With the other changes, async without them was no faster. Their arrival still shows: in the 15 s after the cut, p99 was 12 to 21 ms in ten runs and over 70 ms in the first two, against 13 ms without them.
  Each 400 ms of arrivals costs a flush. A log record for the log-only image would avoid it.
