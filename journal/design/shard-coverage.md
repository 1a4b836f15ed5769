# Never abandoning a shard's last copy

## Problem

Four sequences of documented commands lost data or left it unreachable, each with exit code 0:

| Sequence | Result |
|---|---|
| The primary stops while a replaced secondary is refilled; fence, promote | The shards that were not copied yet never served again, although the old disks were intact |
| Both secondary nodes of a shard are down for seconds around a promotion | Their shards stayed down after they returned, and status advised `dr rejoin` |
| A site is lost in a switchover and returns empty | The fence stopped the site that had the data |
| `node remove` of two voters | No majority, and `dr recover` rejected their names |

## Refusing

Fence and promote count the shards of which the target site has a replica, and refuse without `--confirm-data-loss CLUSTER_NAME`. A lagging replica
counts: after async every replica lags, and a confirmation that is always needed is typed without thought. Promote asks again, because nodes can
stop after the fence. In a switchover, the same count decides which site is promoted.

Removal took two attempts.

| Check | Result |
|---|---|
| The layout's other nodes are up (the old rule) | A repair rewrites the layout before the new member has data |
| That, for every slot, and every shard is reported as serving | Failed 1 of the first 150 seeds of `TestRandomOperatorErrors`: a leader and its secondary voter were retired, and the learner was taken for a voter |
| Ask each leader whether it has a majority without the node, among peers that answered after the question | Chosen. It is the survey that already guards the admission of an empty disk |

## The way back

| Option | Why not |
|---|---|
| Keep `dr readmit`, which moved a late node's store into the new generation, and automate it | It deleted the node's other replicas, which can be the last copies of dropped writes. It could not use the old primary's disks |
| Load copies as inert replicas, then force the best | If the old majority returns, its leader can give a new member the inert replica's ID, and with it a diverged state |
| Replay the export as client writes | Versions and request IDs change, so old conditional writes and retries go wrong |
| Stream a snapshot from any stopped store, and create the replica together with a forced configuration | Chosen |

The first three were rejected by reasoning and not built. A late node now quarantines its whole store and imports from there, so the automatic and
the manual path share everything but the decision. The cost is disk space for a second copy of the imported shards.

The controller grants an automatic import only when every late member of the shard has offered its log. With the learner alone it would drop sync
writes that only the voter has; that choice is the operator's (`dr readmit`).

On real processes, on a machine that was busy with other work: 342 of 1,024 shards resumed 2.4 s after their two nodes were started, with 1,500 of
1,500 writes. After a promotion during a refill, `dr import` restored 10 of 16 shards in 0.8 s, with 400 of 400 values of 50 kB.

## What went wrong

- A second import of the same disk started in the same recovery epoch and would reuse versions. No surviving replica knows that epoch, so the
  controllers record it. A rerun on the same store uses none up, because there are only 15.
- When all four nodes of a layout were retired, the imported shard had a leader that no client found, and no repair started. The import now puts its
  target into the layout.
- An export 1 s after an import listed 235 imported writes as dropped: the nodes learned of the import only with the next status summary. The import
  now tells them itself, and the controller pushes the summary at once.
