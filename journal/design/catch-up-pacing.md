# Catch-up: pacing

## Problem

Catch-up must fill the link budget, never exceed it in a second, and leave foreground latency alone, with 40,000 replicas pulling at once.
Figures are from `test/catchup`: 12 nodes, 20,000 shards, 100 Mbit/s, a 162 MB backlog that needs 20.6 s. The machine was shared, at load averages
from 2 to 80, so latencies are noisy and byte counts are not.

## Design

The receiver pulls, because only it sees all of its sources. A request reserves its largest response. A token bucket spaces requests, and a sliding
window of received plus reserved bytes bounds each second even when a stalled source answers everything at once. A source serves each peer's requests
in order and remembers where the last one ended, so one shard can have eight chunks in flight without the puller knowing entry sizes.

## What failed

| Version | Result | Cause | Change |
|---|---|---|---|
| First | 68.6 s, 33% of the spare budget | p99 doubled and followed the number of lagging shards, not the rate, so the throttle sat at its floor. Leaders visited every waiting shard each tick and repeated `MessageCatchUp` every second (9% of the link). Learners polled every 400 ms | A fixed number of retries per tick, and a poll interval that grows with the number of transfers: 41.3 s, and other traffic from 10% to 2% at the start |
| Throttle against the median of steady p99 | 41.3 s, 52% | Ordinary variation looked like harm | Compare with the upper quartile: 22.6 s, 94% |
| A node's share capped at 1.5 times its measured rate | 62.0 s with a node stopped half of the time | The node lost its tokens while stopped and used about half of any grant, so its cap shrank every second | A late node keeps up to 100 ms of tokens, and the cap is 3 times: 23.0 s. The two were not measured apart |
| `outpaced` against the window's first sample | Reported after a second outage | The estimate rises while replicas discover their backlog | Compare with the peak of the window's first half |

## Second round

All on 4 cores, with a disk that other tests stalled for up to 150 ms a sync, which a separate probe confirmed. Steady p99 on that disk ranged from 7
to 240 ms, so latency could not rank changes. We used byte counts, `perf` samples grouped into uninterrupted runs on a core, and memory-backed directories.
Each figure is one run unless it says otherwise.

| Problem | Change | Its own gain |
|---|---|---|
| The busiest second was 1.06 of the budget when a hot shard returned to live replication, and 1.02 during elections. The controller's measurement is up to 2 s old | Each puller charges foreground bytes above their recent rate to its own pacer | 0.93 to 0.95 with the hot shard (2 runs), 0.95 to 0.96 with restarts (6 runs). It costs about 2 points of utilization |
| A checkpoint queued all its archive writes ahead of foreground applies | It visits replicas in steps of 256 KiB, 5 ms apart | Archive writes in runs over 1.4 ms: 56 to 13 ms per 19 s |
| Learners polled up to 2,700 times a second a node, and each sweep visited every transfer | The voter sends notices, a sweep visits 512 transfers, and refreshes slow down with their number | Not measured apart: event loop CPU 16.6 to 13.0 s per 19 s, and sweeps and requests in runs over 1.4 ms 436 to 41 ms. With the row above, the longest write went from 150-310 ms (4 runs) to 35-100 ms (3 runs) |
| Every report read every led Raft group | A dense array of lags | 0.95 s of event loop time per 6 s, in 2 ms runs, to under 0.15 s |
| Nodes slower than the link (`--scale 1 --write-rate 600 --backlog-mb 700`): the throttle's floor was above their rate. p99 714 ms, one fall to async | The throttle starts from the measured rate, and its speed follows the excess | p99 194 ms, mostly the first 4 s; 23 s to 31 s |
| In the same setup, pulls filled the log's queue and sources timed out. Bytes were 1.29 and 1.15 of the backlog | Pulling stops at one waiting log batch or 2 MiB of unapplied entries | 0.98 and 1.00; without the new throttle, p99 714 to 548 ms |
| A p99 that the rate did not cause kept the throttle at its floor: 70 s for 21 s of bytes, and 195 of 750 MB/s on separate machines | Latency that remains at the floor becomes the baseline | 51 s to 23-34 s (3 runs), memory-backed |
| At 10 Mbit/s, 16 KiB chunks left the end of each window unused, and heartbeats were not counted | Chunks of at most 16 ms; heartbeats count as foreground | About 81% to 87% |

What failed or was dropped:

- Slower refreshes first made restarts worse, 1.13 link bytes per byte: learners of a restarted voter kept crossing the link until their next
  refresh. A node's return now refreshes all transfers: 1.03.
- A lost notice then held sync back by 7 s, because the fallback timeout was fixed when thousands of transfers were waiting. It now shrinks with their number.
- A third timeout for a source in the same site. No source reached its second one once pulling stopped earlier, so it was left out.
- Reserving a hot shard's eventual rate on the leader was designed but not built. It needs a new report field, and does nothing for elections.
- The guess that the shared disk caused the raised p99 was wrong: memory-backed directories show it too.

## Writes above the budget

Catch-up got what foreground traffic left, or 5% of the budget. A lagging shard's new writes come out of that too, so under a load above the budget the
cluster never returned to sync, although the same load runs in sync without limit. The random simulation hid this by sending only small values during recovery.

| Option | Judgment |
|---|---|
| A higher minimum share | Any fixed share is outpaced by some load |
| Raise the rate while the backlog does not shrink | The estimate also rises while replicas discover their backlog, or a node stalls. Nothing bounds the increase |
| The puller measures the growth of its source's log | It sees none during a snapshot, which then loses its pinned entries |
| **Leaders count the bytes that lagging shards accept, and catch-up gets at least twice that** | Chosen. Sync sends each write to two replicas, so the link carries no more than it will afterwards. The backlog shrinks as fast as it grew |

The measurement is up to 2 s old. A burst of 30,000 writes/s just before a heal took one second to 1.21 times the budget, so the minimum applies only 3 s into a catch-up.

The minimum first had no upper bound, on the argument that sync sends as much. But a load that sync cannot carry is legal in async. With writes at 70% of a
40 Mbit/s link, real processes filled it to 99.6% in each of 12 seconds. The minimum now ends where catch-up and foreground traffic reach 90% of the link,
which measured 81 to 89% (one run each). The first simulated test of this stayed within the budget for a wrong reason: parallel steps did not count their
writes, so a busy node lost the minimum. With that fixed and no bound, it sent 1.46 times the link. The random simulation used to declare a link of 1 Mbit/s
and write 18; it now gets the same budgets as small shares of a link that carries its load.

## Still open

- p99 in sync-recover. With `--wire-mbit 10000 --max-procs 4`, the quietest seconds equal steady sync (3.0 to 3.5 ms), so about 1 ms is the scaled link's
  serialization. The slow seconds coincide with buffer moves, flushes and collections, which all six secondary nodes reach together on the same 4 cores.
- A change of mode or of a peer's health visits every replica in one tick: 5 to 10 ms with 6,667 replicas a node.
- Resident memory still grows by 0.2 bytes per byte of backlog in the `long` scenario. Filling caches explain part of it; we took no heap profile.
- Many small snapshots are slow: about 2.5 MB/s for the whole cluster. We have not profiled that.
- At 10 Mbit/s (`--scale 1000 --existing-mb 3600`, of which 2.6 GB were written), the first 403 s used 87% of the spare budget and peaked at 0.93. After a
  109 ms disk stall peers counted as degraded, foreground traffic (learner swaps, we infer) filled the link, and the cluster fell to async eight times before we ended the run.
