# Whoever has the data can be promoted

## Problem

The secondary node set had every node that was not removed. After two of four nodes had died and been repaired, the other two held every shard, but
could neither return to sync nor be promoted. No command helped once the primary site was gone, because `node remove` needs its controllers.

## The set follows repairs

| Option | Result |
|---|---|
| Remove a repaired node automatically | Rejected: a removal is final, and the node may only be under repair for a day |
| Drop a node that has been down for `repair_after` | Rejected: a partial link cut would shrink the set to nodes that lack the data |
| Drop a node that is down and that no layout names | Chosen. Repairs stop while most of a site is silent, so the set does too |

A change needs the previous set on a majority. After two of four nodes die at once, only the old leader's memory shows that. So the controllers commit it as
`NodeSet.IsConfirmed`. Accepting half of the set instead lets two disjoint majorities promote; `spec/node_set.pml` finds that with `WITHOUT_SET_CONFIRMATION`.

The rule that stops repairs counted the repaired nodes as silent, so the fourth death among six nodes was never repaired. It now omits nodes that have left the set.

## A minority

| Option | Result |
|---|---|
| A majority of the nodes that are not named as dead | Rejected: a rerun that names more nodes could miss every acceptor of the first plan |
| Every node that is not named as dead | Chosen. Any remaining node then knows a chosen plan |

Half of a fixed set intersects every majority, and so bounds the state IDs. With a changing set it does not: the other half can have replaced it, and passed through any
number of states. A minority therefore uses the rules for old disks: it names every later state unless a lease or the operator limits them, and skips a million IDs.

## The verdict of a forced recovery

A shard that loses both primary voters in sync has every write in the secondary site. The promotion's rule proves that, if no async state has begun.

| Source of the state ID | Result |
|---|---|
| The controller leader's status | A deposed leader can answer |
| The commit that records the forced shards | A dry run has none, and the first batch can start async for the second |
| The secondary nodes' leases | Chosen. They need no controller, and the operator's confirmation stands for the stop time |

After the loss of one voter in each site, nothing can be proven: those two can have elected a leader and committed a write without any message to a survivor.

Such a shard used to take the cluster to async, just after two primary nodes had died. It now gets a log-only voter in the primary site. The first rule for that
checked only that the other logs list both voters. `spec/detachment.pml` refuted it: the partner can catch up to an entry that suspends the chosen replica, and a
promotion from there would not miss that replica. The rule now covers every configuration from the commit index on.

One run each with 8 storage processes and 20,000 empty shards, on a shared machine: `dr recover` forced 3,333 shards in 0.7 s with `no-data-loss`, and the cluster stayed in state 1.
Its wait for the primary site had not ended after 400 s, because the repair spread those shards evenly among 20,000 replicas. With their first replica repaired before all others, it took 77 s.
The pace of 32 copies for each target still limits it to about 55 shards a second.

## Large plans

A plan repeats each shard's last 32 recoveries. A sample of 4,000 such shards packs to 2.05 MB, which is 41 MB for 80,000 shards. The limit of a node's log batch and
a controller's checkpoint leaves 48 MiB, which 100,000 such shards exceeded by 2%. Raising the limit of an admin request would have had every promoted node send the whole plan four times a second,
so the leader pulls it from one node in parts of 1 MiB.

| Packing of 100,000 such shards, from a sample of 5,000 | Size |
|---|---|
| Before | 51.3 MB |
| The next level of Zstandard | 50.4 MB |
| The start of each retained range relative to the end of the previous one. The wrong guess was that they are adjacent | 67.9 MB |
| The end relative to the start | 52.7 MB |
| **The end XOR the same number in the shard's log** | 38.0 MB |
