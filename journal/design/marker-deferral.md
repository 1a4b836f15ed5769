# Deferring recovery markers

## Problem

Catch-up tripled the write p99, and more in sync-recover than in async. A shard appended its marker as soon as its own backlog was copied. From then
on its commits waited for a secondary node whose log and cores were busy with the other shards. One percent of the shards is enough to set the p99.

## Options

| Option | Judgment |
|---|---|
| Throttle harder | It prolongs the time with one site: 28 minutes for 300 GB on 2-core nodes (catch-up-measurements.md) |
| Stay in async until the backlog is small | It needs a cluster-wide threshold, and changes what the modes tell an operator |
| Each node defers its markers | Chosen. It is local, and the protocol already allows a marker at any time |

Writes in sync-recover are acknowledged as ones that may be lost, so no guarantee changes. A shard that is current still replicates at once.
A node stops deferring when none of its shards has finished for 10 s, so one huge or hot shard does not hold back the rest.

## Measurements

`twinkv chaos catch-up --gomaxprocs 2 --scale 5 --rate 4000 --backlog-mb 400 --backlog-workload put-if-absent`, alternating, on a machine at load
averages from 40 to 108:

| | Steady p99, ms | p99 in sync-recover, ms | Heal to sync, s |
|---|---|---|---|
| Markers at once | 16, 46, 25 | 35, 40, 42 | 7.6, 6.3, 11.2 |
| Deferred | 12, 13, 30 | 18, 26, 44 | 7.0, 8.7, 9.2 |

The noise is as large as the effect, and the ratios of 1.4 to 2.0 miss the target of 1.3. The primary nodes still read and compress their archives,
and here share one disk with the secondary nodes. `TestNoCommitWaitsForANodeThatPulls` shows that the dependency itself is gone.
[catch-up-latency.md](catch-up-latency.md) has the later changes.
