# Splitting the partition from the node

## Problem

`Node` had about 60 fields and 119 methods, and every replica reached all of them through one pointer. Nothing but load shedding had a unit
test of its own, and several loops in one process were impossible while a replica read the failure detector's memory directly.

## Decision

`node/partition` has the replicas and a copy of each node-wide fact. The node writes the copies through setters.

- An interface from the partition to the node would have been less code. It was not built: it adds a dynamic call to every reachability
  check, and cannot cross loops.
- A copy can go stale. `peerTable.publishPeer` must follow each change of a peer; every tick also publishes all peers.
- `raftlog.Writer` is generic in what waits for a sync, so an acknowledgment stays a value in a slice and needs no closure.
- The log writer was embedded in `Node`. The partition reaches it through a pointer, one more load per record, because a node has one log.
- The controller's batches are protobuf messages, so only the `Appender` is common to both.

The log writer, the store and the alarm set are still shared objects, and the setters are direct calls. Several loops would need messages for them;
`parallel-steps.md` says what was built instead.

## Same behavior

The simulation's digest covers the time and content of every frame and response. It was equal before and after in 48 runs: seeds 1 to 16 of
random faults, random promotions and operator errors.

## Speed

Four storage nodes with two threads each and 1,024 shards, on a 32-core machine with a load average of 21 to 74 from other work. The 60-node
reference run was not repeated. Figures are medians.

| Method | Measurement | Before | After |
|---|---|---|---|
| Peak, 100-byte values, 5 alternating runs | Writes/s | 219,884 (191,500 to 228,763) | 220,222 (200,671 to 227,357) |
| | Node CPU per write | 26.2 µs | 26.9 µs |
| 20,000 writes/s, 5 alternating runs | p50 | 4.6 ms | 5.3 ms |
| 20,000 writes/s, 12 alternating runs | p50 | 5.8 ms (4.0 to 8.9); a second copy 5.8 ms (4.8 to 11.1) | 6.9 ms (4.7 to 8.0) |
| 10,000 writes/s on both clusters at once, 16 runs | Ratio of p50 | | 1.00 (0.89 to 1.15) |
| | Ratios of p99 and of node CPU | | 0.97 and 1.02 |

The alternating runs suggested a slower p50 twice, but one binary varied by a factor of two between runs. Running both clusters at once
gives them the same disturbances, and showed no difference. They then also share the disk, which can hide a difference in sync cost.

## Packages for repair, checkpoints and disk health

`Partition` had grown to 207 methods, and the repair code was another 18 on `replica`. `node/repair` and `node/checkpoint` now reach replicas through two interfaces each, and
`node/diskhealth` takes only values. A replica keeps one pointer to its damage, whose two hot methods accept nil, so an intact replica makes no dynamic call.
The digests of all 1,295 runs of the default simulation tests were equal before and after.

This left 197 methods on `Partition`, and 150 of 166 on `replica`. Most are about snapshots, peers, disk verification and requests.
