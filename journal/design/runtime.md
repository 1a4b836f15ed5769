# The node's runtime

## Problem

A node has 1,333 replicas, of which nearly all are idle at any instant, and its production code must also run in a deterministic simulation.
Dragonboat shows the cost of the usual design at 20,000 groups: 5.5 idle cores and a start of 5 to 7 minutes. Our limits were at most 20% more idle
CPU than with 200 shards, and a mode switch that reaches every shard in 100 ms.

## Decisions

| Decision | Alternative | Reason |
|---|---|---|
| One single-threaded machine per node, with blocking work as tasks | One loop per core, each with a share of the shards | A node takes 2,000 writes/s in the reference run, so batches are small already, and several loops would divide them further. One machine has no locks, and the simulation runs it unchanged. The price was a ceiling of about 120,000 led writes/s per node (`write-path.md`), until `parallel-steps.md` |
| A dirty list and a watch list | A tick for each shard | An idle replica is on neither list and costs no CPU. A mode switch changes one field and visits only the shards that wait |
| Liveness per node pair | Heartbeats per shard, with quiescence | A failure is one event that starts all elections in a batch. Nothing has to be woken first |
| The controller publishes a layout, and each leader plans its next step from it | The controller sends membership commands | Commands need per-shard tracking, retries and a controller that is up. One pure function covers learner swap, repair, drain, rejoin and switchover, and a new leader resumes with no state |
| A replica ID contains the store: the node and the number of its disks so far | A flag that marks an empty replica as not voting | A rebuilt node is a different member, so its lost votes and acknowledgments cannot be confused with new ones. The ordinary membership change then repairs it |
| A leader sends only entries in its memory; older ones are pulled | The leader reads its log from disk, or sends a snapshot | The leader's thread never waits for a read, any replica can be the source, and only the receiver sees all of its transfers, so it can pace them |

None of the alternatives was built. The first start of 60 nodes with 20,000 shards was ready in 1.1 s.

## The baseline

The first commit on which the reference run went from start to finish is `3a9764a5ca721d114ecdbfbfef665d0bfab16626`, tagged `baseline`. Later
speed is measured against it.
