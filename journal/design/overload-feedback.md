# Work that grows with overload

## Problem

With 240 nodes and 80,000 shards on one machine, a link cut of 15 s halved the rate and stalled writes for up to 63 s. A quarter of that cluster reproduces it: 60 nodes,
20,000 shards and 15,000 writes/s on 8 cores of a busy Xeon. `perf record -g` of those cores showed that the ticks took a third of the machine, and the writes' own work a few percent.

Each cause is a feedback loop, in which a shortage of CPU creates more work:

| Shortage | Added work | Change |
|---|---|---|
| Late heartbeats make peers lose and regain `Steady`, and change the `SteadyPeers` of their neighbors | Each change invalidated all plans, so nearly every tick visited every replica and planned for every leader | Those invalidations are paced by the replica count. A failure still acts at once |
| Writes take longer than the countdown of 150 ms | Their leaders were visited in every tick | A leader whose members acknowledge other shards restarts its countdown |
| Frames wait for a processor | Rounds stayed 5 ms apart, with two or three writes each | The limit is twice the shortest round trip in the site, up to 40 ms. A slow link or one slow peer of several does not raise it |
| A shard waits longer for its third voter | It planned at every visit | While that round trip exceeds 5 ms, it plans every 200 ms, or when an input of all plans changes |
| Probes are late | Each was repeated with 10 KiB at every heartbeat: 6 to 8% of the machine | A starved node keeps the normal interval |

The tick, the snapshot rounds and the expiry pass also read one entry for each shard of the cluster. They now iterate over a bitmap of the node's shards, and the pass is skipped until a shard has a deadline.
The table of replicas, and `examineReplicas` after a change of plans, still grow with the cluster.

## Measurements

The quarter cluster, one run each unless two are shown. Other programs used the same machine. The changes are cumulative, and the first and the last two were not measured singly.

| Build | Cores | Writes/s of 15,000 | Longest stall |
|---|---|---|---|
| Before | 8 | 7,800 | 57 s |
| Paced invalidations, and the countdown | 8 | 15,000 | 3.6 s |
| The same | 5 | 8,800 | 16.6 s |
| Longer rounds | 5 | 10,900; 11,800 | 10.8; 10.5 s |
| Fewer plans and probes | 5 | 13,600 | 6.9 s |

The manual has the [full cluster](../../docs/using/performance.md#cpu-and-large-clusters).

## What remains

On 5 cores the catch-up still saturates the machine, with a flat profile. Most of a stall is then the backlog of the load generator, which gets one process's share of the cores. The nodes do not see that
backlog, so they do not slow their catch-up.

An idle node took 16.5 ms of CPU and 276 context switches a second, against the 8.3 ms that 2 cores allow for 240 nodes. It exchanges about 190 frames a second in each direction with its 13 neighbors, and
nearly each arrival wakes a thread with cold caches:

| Part | Share |
|---|---|
| Go's scheduler and its `epoll_pwait` | 23% |
| Reading frames, with their acknowledgments | 15% |
| Sending heartbeats | 9% |
| Probes and their responses | 6%, and about two fifths of the wake-ups |
| Scans over all shards, now removed | 6% |
| `TCP_INFO` of each connection | 5% |

Halving that needs fewer wake-ups. None of these was built:

| Option | Obstacle |
|---|---|
| Read heartbeats only at ticks, with the kernel's arrival times | About a quarter, by estimate. The handshake after a drop must not wait for a tick |
| Probe an idle pair once a second | About 15%, by estimate. A follower would notice its own faulty port later |
| Send all heartbeats at multiples of 100 ms of the wall clock | On one machine they would queue behind each other, which raises the measured round trips |

240 nodes did not become ready within 3 minutes on 8 busy cores, with the first change only. The cause was not examined.
