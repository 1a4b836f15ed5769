# The write path

Figures are from 32-vCPU EPYC VMs with one virtio disk. "Quiet" runs had a machine to themselves, although its host had other tenants; they took 13 to 20 s.
Runs marked "shared" used 8 cores of a busy machine, where only CPU per write is comparable. Most variants ran once or twice, so differences below 10%
are noise. `docs/using/performance.md` has the repeated runs of the final code.

## Roofline of the reference run

60,000 writes/s on one machine, with 60 nodes, the link emulator and the load generator.

| Resource | Available per write | Least needed | Used at the baseline | Used now |
|---|---|---|---|---|
| CPU | 530 µs | Two socket writes and two wake-ups for the client, about 60 µs; four applies, about 50 µs | 354 µs in the servers | 185 µs in the servers, 280 µs in all |
| Syncs | 0.37 to 0.40 | 2 per round on the commit path, so the round decides | 0.4: saturated | 0.3 |
| Disk bytes | About 17 KB | 5.9 KB: four replicas, each in the log and in Pebble | 9.3 KB | The same; 1.8 KB of it fills new log segments in a short run |
| Time | | 3.2 to 3.7 ms: `bench/floor` with 60 writers | p50 29 to 81 ms | p50 7.3 to 8 ms |

Syncs and wake-ups decide, not Raft. The disk serves one request at a time, so the two syncs per round queue behind those of all other nodes and behind
350 MB/s of other data. With data in memory, as a diagnostic, four nodes at the same load per node have a p50 of 2.2 ms, which is the floor without a disk.

## Latency and CPU in the reference run

| Change, alone | Server CPU per write | p50, p99 | Kept |
|---|---|---|---|
| Baseline | 354 µs | 29 to 81, 117 to 303 ms | |
| Proposals in rounds, instead of a sync whenever the log is free | 338 µs | Not separable from noise | Yes |
| Off-path replicas wait 15 ms instead of 5 | 328 µs | The same | Yes |
| The log through Linux AIO instead of a blocking write (both with one processor) | 303 to 207 µs | 18, 93 to 9.1, 71 ms | Yes |
| `GOGC=400`, later replaced by a minimum headroom of 128 MiB | Not recorded | p99 89 to 76 ms | Yes |
| An idle machine runs on the goroutine that has its input; a timerfd replaces `time.Timer` | 239, 248, 279 to 208, 214, 209 µs | p50 8.6, 11.2, 14.8 to 8.7, 9.7, 9.9 ms | Yes |
| The first of those two alone (shared) | 300, 314 to 278, 322 µs; with the timerfd 262, 297 | | |
| Longest round 6 ms instead of 3 | 202 to 206, to 190 µs | 9.4, 20 to 8.2, 18 ms | At 5 ms |
| Longest round 2 ms, or 1 ms | 219, 228 µs | 9.7, 19 and 10.1, 21 ms | No |
| Off-path replicas wait 40 ms instead of 15 | 209 to 205 µs | 9.9, 23 to 9.7, 20 ms | Yes |
| Flushes and compactions pause after each 128 KiB | 193, 194, 252 to 195, 200, 201 µs | p99 17.6, 25.1, 25.6 to 14.0, 14.5, 20.6 ms | Yes, below 12 MB/s of changes |
| Scatter width 4 instead of 1 | 194 to 201 µs | Unchanged: a leader still has one secondary voter | No |
| One processor per node instead of two | 214 to 174 µs | 9.7, 21 to 7.8, 62 ms | No |
| A 128 MiB cache instead of 34 MiB | 208 to 198 µs | 8.7, 17 to 9.4, 27 ms | No |
| Transparent huge pages everywhere | 206 to 205 µs | Unchanged | No |
| Profile-guided optimization | 189, 189, 238 to 180, 188, 204 µs | Unchanged | No: it doubles the first build |

A blocking write costs far more than its system call: Go's monitor thread wakes to take the processor away, and another thread starts. AIO with an
eventfd in the network poller avoids both. The same holds for sockets, which use raw system calls.

Shorter rounds were a wrong guess. The disk made 48,000 requests/s with rounds of 1, 2 or 3 ms, so it was saturated, and each write waited in its queue for
what it had saved. One processor per node is cheapest, because no hand-off wakes a thread, but each blocking call of Pebble then stalls the node until
the monitor thread notices.

## The peak

Four nodes, 20,000 shards, 256-byte values. The baseline reached 104,000 to 120,000 writes/s with most cores idle, and 200 shards gave 320,000. The limit
was the two leaders' threads, at 16 µs per write. Memory latency on these machines is 210 to 320 ns, and the shared L3 cache does not help. A write visits
its replicas about nine times, and each visit followed a chain of six pointers.

| Change, alone | Thread time per write (shared) | Other figures |
|---|---|---|
| One loop loads 32 replicas before they are handled; replicas are flushed while cached | 26.0 to 21.3 µs | |
| The Raft group inside the replica, its peers inside the leadership, and one loop for each level of pointers | 21.8 to 16.5 µs | Both together, quiet: 125,000 to 204,000 writes/s |
| The write buffer's own hash table, with overlapped loads, and sorting by prefix only | | Apply 13.8 to 8.5 µs and moves 13.3 to 9.1 µs (shared); 218,000 to 233,000 writes/s |
| Conditions use the last level's Bloom filters, which Pebble's `Get` ignores | | With the row above, put-if-absent apply 71.5 to 55.4 µs (shared) |
| Transparent huge pages | | 233,000 to 250,000 writes/s, once. Left to the operator |
| Profile-guided optimization | | 225, 231, 246 to 243, 207, 270 thousand writes/s |

The thread's profile is now flat at 9 µs: prefetching 17%, encoding and decoding 15%, timers 16%, socket writes 5%. The next step would be several
threads per node. It was not built: the main job needs 2,000 writes/s from a leader that can take 120,000 (`runtime.md`).

## Long runs

Short runs hide two costs. Both were found in a run of 4,000 writes/s per node over 1,000,000 uniform keys.

- **Memory.** Without cgo, Pebble's cache is on the Go heap, and the default collector doubled it: 2.7 GB for a 1 GiB cache. A 64 MiB ballast had only fixed
  the opposite problem, of a small heap that is collected too often. The headroom is now set after each collection. A memory limit was rejected, because the writes
  that queue during a link cut would then make the collector take half of the CPU.
- **Compactions.** With a 34 MiB cache, four nodes on two cores fell behind after 14 minutes. Expiring request IDs were the suspect, since they start then, but
  that was wrong. Each compaction of 6 MB of L0 rewrote a base level of 50 MB, and after 500 flushes Pebble rewrites all values once, to bound the blob files per table.
  CPU per replica write, in steps of three minutes of that load on the store alone (shared):

| Configuration | µs |
|---|---|
| 34 MiB cache, base level of 64 MB | 24, 44, 57, 36, 66 |
| 34 MiB cache, base level of one memtable (chosen) | 19, 26, 41, 33, 77, 40 |
| 1 GiB cache, where the two are the same | 12, 18, 13, 22, 22, 22, 21 |

## The backlog of a link cut

With all 60 nodes on one machine at the reference rate, a link cut stalls writes for 5.1 to 6.6 s, although async is active after 4.1 s. On separate machines,
and at lower rates, it is 4.1 to 4.3 s. Each primary node applies four seconds of writes at the switch, and archives them for the secondary site.

The logs showed write stalls in Pebble, so memtables were allowed 128 MiB instead of four times 8 MiB. That was a wrong guess: the stalls disappeared, and three
runs gave 6.0 to 6.6 s, so it was reverted. During the drain the run queue has 50 to 70 threads, and single apply tasks take up to 0.5 s. The 240,000 delayed
writes, their flushes and the checkpoints of 30 nodes compete for a machine that is 60% busy already. A 256 MiB cache needs no flush in that time, and gave 4.7 to 5.0 s.

That explanation was wrong too. Later series gave 5.2 to 8.3 s with either cache, and about half of the runs with 34 MiB caches never recovered: the clients
reported nodes that answered no ping, retried 250,000 writes, and requests took over 20 s. We blamed the machine, and planned to limit the retries.

On 20 cores the collapse was easy to reproduce, and the servers' logs showed neither overload nor a suspected peer. Counters in the client showed the
connections being abandoned in the second of the switch. A goroutine dump then had 1,576 of the 2,000 readers inside the load generator's callback,
waiting for its one mutex. A reader that is in a callback reads nothing, and the client took that for the node's silence. It closed the connection
with the answers in it and sent the writes again. Any application with a slow callback could have done the same to a healthy cluster.

| Change, cumulative | Longest stall on 32 cores | On 20 cores | On 16 cores |
|---|---|---|---|
| None (7f3a4cd) | 5.6, 5.8 and 23 s | 25 and 6.6 s | 27 s |
| Time in a callback is not silence (71769f2) | 5.2, 5.3, 5.6 and 5.7 s | 5.2 s | 5.5 s |
| The generator queues its results instead of locking (f6b4e89) | 4.6 to 4.7 s in three runs that alternate with the row above; 4.4 to 4.6 s in three that alternate with the first | | |

The first change ends the collapse, and was checked with the unchanged generator. The second is a correction of the measurement: the remaining 0.9 s
were answers that waited behind the recorder. The lesson is to look at the client's goroutines before tuning the servers.

The callback of an expired request still runs on the goroutine that checks the deadlines, so a slow one delays other requests' timeouts.

A ten-minute run on a host that withheld 5 of the 32 processors had a p99 of 574 ms. Before 71769f2, one `transactions` run had 10,768 failures and one `hot-key`
run 48,611. Their kinds were not kept, so their cause is unknown; `bench/run.sh` now prints them, and the three later runs of each had none.

## Not built

| Idea | Reason |
|---|---|
| Commit indexes only on the next append | At 3 writes/s per shard half of the messages would remain, and leaders would stay on the watch list four times as long |
| Conditions evaluated once, by the leader, before the proposal | It would save three of four lookups, but adds a stage to every conditional write and fails on a shard with writes in flight |
| A read's lookup in parallel with its ReadIndex round | Two of about ten stages. Not enough for 1 ms at 200,000 operations/s, where every stage queues |
| Hedging across connections on a gray link | A gray link already loses no throughput (`docs/internals/chaos.md`) |

## The cost of snapshots

Snapshots, third voters and shard conditions made the write path slower than the first release. The target was 10%, and it is missed.
`DURATION=15s bench/targets.sh reference peak`, three alternating runs on a quiet machine. Its host was busy during the first pair. No operation failed.

| | Reference p99 | Reference CPU per write | Peak, thousand writes/s | Peak CPU per write |
|---|---|---|---|---|
| dd09ec1 | 86, 24, 19 ms | 253, 192, 193 µs | 213, 229, 244 | 63, 62, 58 µs |
| With the four changes below | 52, 39, 37 ms | 247, 243, 239 µs | 182, 189, 193 | 87, 83, 85 µs |

A second series, on another such machine, divides the cost. The last two rows are diagnostic builds with one line changed each, and give wrong snapshots or none.

| | Reference p99 | Reference CPU per write | Peak, thousand writes/s | Peak CPU per write |
|---|---|---|---|---|
| Before the four changes (24adf4d) | | | 157, 185, 182 | 104, 89, 90 µs |
| With them | 75, 26, 23 ms | 277, 242, 247 µs | 176, 191, 190 | 91, 84, 86 µs |
| `recordHistory` returns at once | 23, 21, 16 ms | 218, 220, 219 µs | 184, 215, 203 | 73, 65, 66 µs |
| No rounds either | 19, 23, 18 ms | 209, 215, 210 µs | | |

So history costs 5 µs for each replica's write of a new key, and 6 to 7 µs in the reference mix. Rounds cost about 8 µs per write at the reference rate. About
17 µs of the reference run are unexplained.

| Change | Evidence for it alone (shared machine) |
|---|---|
| An empty membership plan is kept although the shard does not match its layout | Planning took 19% of a saturated leader's thread while its partner was degraded. A healthy cluster gains nothing. Not measured again in that state |
| Prefetching covers the whole leadership state and the rounds' visits; `FindNode` copies no node; an unchanged lag is not stored | Before it, rounds took 5%, the uncovered lines 4% and the lag 4% of that thread |
| Table filters of our own (`key-filter.md`) | `BenchmarkApply/insert`: 20.1, 20.3, 22.4 to 19.7, 19.9, 21.0 µs. The reference mix is unchanged |
| A batch searches its own writes instead of a second copy | The same benchmark: to 18.8, 19.5, 20.6 µs. The reference mix is unchanged |

The leader's thread was the wrong first suspect: the four changes together gain 4%, and the build without history another 5 to 13%. The tick's visits still take
about a quarter of that thread, because each write causes one.

Considered, but not built:

- **Key gaps inside the engine**, narrowed when the write buffer moves and learned in the background. They would remove the filter tests for sequential IDs,
  an estimated 6% of the peak's CPU, but slow random IDs, and an error would hide a key.
- **A cache of overwritten values.** Pebble's `Get` is 16% of the store's CPU in the reference mix. An estimated half of those calls would hit.
- **Acknowledging before the history is recorded.** It saves no CPU, and the request ID must still be looked up first.

Only versioned keys (`history-layout.md`) remove the lookup itself.

## After the write buffer

[write-buffer.md](write-buffer.md) corrects the attribution above, and has the changes in the store. Outside it:

| Change, alone | Evidence, from variants that ran at the same time on a busy machine | Kept |
|---|---|---|
| The log keeps two spare batches instead of one | Growing new ones was half of all allocation at the peak. CPU was not measured alone | Yes |
| The log's worker is started through an eventfd, not a channel | 262, 264, 246, 270, 282 to 247, 259, 242, 274, 266 µs; 8% fewer context switches | Yes |
| The same for apply workers | 274, 266 to 265, 272 µs | No: a long task would also leave the network unpolled |
| No cgo (quiet, consecutive runs of the whole reference run) | 241, 242, 236 to 235, 236, 225 µs | Yes |
| Profile-guided optimization | 279, 275 to 272, 266 µs | In `make` only, so the tests do not build twice |
| Lazy deadlines on one grid for all peers | 279 to 282 µs | No |
| Off-path replicas wait 80 ms instead of 40 | 275 to 272 µs | No |

Those runs are a sixth of the reference run: 10 nodes, 3,333 shards and 10,000 writes/s. It also shows what the new default scatter width costs, in frames and heartbeats:

| | Server CPU µs per write | p99 ms |
|---|---|---|
| dd09ec1, width 1 | 234, 215, 220 | 30, 39, 45 |
| Current, width 1 | 247, 225, 227 | 29, 57, 59 |
| Current, width 4 | 265, 236, 238 | 30, 50, 45 |

With `history_retention` of 10 s, one pair of runs of 100 s took 310 µs against 300, so expiry adds about 3% that no short run shows.

Two series of three alternating runs on a quiet machine, with default settings. Its host was very busy during the first pair of the second series.

| | Reference p99 ms | Reference CPU µs | Peak, thousand writes/s | Peak CPU µs |
|---|---|---|---|---|
| dd09ec1 | 33, 23, 26 | 255, 203, 200 | 216, 235, 212 | 62, 57, 63 |
| f8d2c03, with cgo and parallel steps | 29, 22, 35 | 241, 242, 236 | 246, 233, 255 | 68, 71, 65 |
| dd09ec1 | 293, 28, 19 | 261, 191, 195 | 226, 115, 237 | 60, 68, 55 |
| 4acd9b9 | 770, 33, 23 | 240, 222, 225 | 172, 264, 262 | 82, 65, 66 |

The limit of 10% is met for the peak's throughput, and missed for the reference run's CPU (15%) and p99 (19%).

**120 µs is out of the store's reach.** In a profile of 284 µs on the busy machine, the whole store takes 65. The scheduler and its monitor take 64, client sockets 37, the node with its peers' sockets
73, the log 17, and interrupts and page faults 18. A write costs 2.2 context switches, one of them because each request wakes the node by itself. Reading
client sockets once for each round would remove that one, but would delay reads by up to 5 ms. It was not built.

**Transactions stay at 35% of puts.** Two of their three keys are overwrites, so each replica reads two old values and writes six records instead of two.

## Timers and wake-ups

Thirty idle nodes with 10,000 shards took 34 ms of CPU a second each, against 14 for dd09ec1. At the reference rate, 1 ms a second is 1 µs per write. Snapshot rounds were the
wrong suspect. `perf` showed two causes:

- **Heartbeats.** With a scatter width of 4, an idle node sends 129 frames a second instead of 54.
- **Go timers.** The checks of free space, of the data directory, of connections and of the engine expired 46 times a second, against 10. Each expiry wakes the poller and a second
  thread, and an ordinary system call after it makes the monitor thread poll every 20 µs again. That is about 220 µs for a task of 10 µs.

Server CPU µs per write in a sixth of the reference run. The variants of a row ran at the same time on a busy machine.

| Change, alone | Before | After | Kept |
|---|---|---|---|
| Periodic tasks share ten wake-ups a second (`internal/periodic`) | 241, 255, 256 | 230, 248, 248 | Yes |
| A goroutine that runs the machine also delivers up to four inputs that collide with it | 230, 248, 248 | 232, 246, 246 | No |
| Paced table writes of 256 KiB instead of 128 | 203, 183, 214, 205 | 195, 186, 210, 202 | No: 1.5%, and the aged store's p99 was tuned with 128 |
| The node's thread writes responses itself, as a diagnostic | 234, 238, 253 | 228, 238, 246 | No: a slow client would block it |
| With that, apply workers start through an eventfd | 228, 238, 246 | 218, 238, 241 | No |
| Off-path replicas wait 80 ms instead of 40 | 234, 238, 253 | 226, 226, 247 | No: p99 rose in all three runs |
| A new profile for the compiler | 201, 188, 210, 206 | 203, 183, 214, 205 | No |
| The scrub uses the shared wake-ups, instead of 32 of its own; measured during a pass | 175, 171, 196, 194 | 173, 177, 196, 195 | No |
| One processor instead of two, as a bound | 242 | 209 | No |

The last row is the cost of all hand-offs between threads. Over a third of them happen inside Go's poller, which starts a second thread whenever two descriptors are ready. Apply
workers cause 11%, Pebble's writer goroutines 12% and responses 7%. Even without any, 120 µs is far away: that needs one event loop that owns all sockets, and reads them once in each round.

The whole reference run on a quiet machine does not confirm the first row. It takes 222 µs against 193 for dd09ec1, the same ratio of 1.15 as before (`benchmark-runs.md`). Other changes landed
in between, and the two series had different machines. The limit of 10% stays missed, also for p99 (29%), whose cause was not isolated.

In the small run, system time is now within 6 µs of dd09ec1's. The remaining difference is user time: 12 µs for the lookup of replaced values, and no other item above 3 µs.

**200 shards.** An apply task prefetched 32 operations at a time, but at most 256 entries. With few shards an operation has dozens, so most keys were tested against the filters one by one.
Grouping by entries took the CPU at that peak from 47.7, 50.3 and 46.3 µs per write to 44.3, 44.0 and 44.0 (shared, alternating).

**Transactions.** Pebble's `Get` is 20% of the servers' CPU and 44% of the apply workers', and compactions are 12%. A quarter of each `Get` opens table iterators, also for tables that
the resident filters exclude. `Get` cannot be told which table to read.
