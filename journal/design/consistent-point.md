# A consistent point in every mode

## Problem

`dr promote --consistent` returned only to a complete snapshot. After a plain link cut that snapshot is up to 1.25 s older than the last sync write, so the command
refused, or removed nothing and exited 0. With a missing node it kept a credit without its debit, because nothing proved that sync had not started. Independent checks got
no consistent state in five of five outages.

## Decisions

| Question | Chosen | Rejected, without building it |
|---|---|---|
| How does an entry show its state? | The bits of the epoch above 34 count the async states. Epochs stay ordered integers, so stored data and tokens stay valid. An epoch takes 5 or 6 bytes instead of about 3 | A pair of state ID and counter changes every format that has an epoch |
| What proves the order at the end of sync? | The barrier, or the secondary node's lease at the arrival | A lease for each primary node, with an odd epoch for entries appended without one. It needs no records and tolerates a dead node. But a node that dies before the switch stalls all writes for a lease, and a lease short enough for that expires in every controller election |
| Who coordinates the barrier? | The controller, which already hears each node persist the state. A second report says whether the node was still holding | The snapshot round: it needs a leader for every shard, and ignores deposed leaders |
| What about a leader in the secondary site? | It appends only under a lease, and never answers after a timeout | Recording who appended each entry: a primary node can pass such an entry on |
| At what granularity are late arrivals stored? | For each shard, in records of 256 shards, ahead of the entry | One flag for the node: a rebuild within the site, which lasts hours, would void every proof |
| How is the consent kept? | The proposal is replicated, and every directive repeats it with the last complete barrier. Two numbers on each node suffice | A volatile request needs a list of barriers, one for each relapse |
| What if a fact is not proven? | Return to the newest snapshot of the affected shards, if the export finds no command between it and the end of sync | Refusing at once would also refuse an idle cluster |

The tag is used at cluster version 2 too, since it changes no format and only ever raises epochs. The consent, the barrier's result and the lease proofs start with version 3.

## What the checks found

- The model found no counterexample. Its first version let every leader serve both writes and gave each two copies: 21.6 million states, and over 4 minutes for the
  model and one control. The reduced one has 822,167 states, and takes 34 s with its 14 controls.
- Once the simulation had to justify each refusal, 22 of 150 seeds failed. A checkpoint rewrites unapplied entries through the same call as an arrival, so an idle node
  lost its proof. Accepting every refusal would have hidden that.
- Seed 5142 of `TestRandomPromotionWithGuard`: a write that had stalled for almost `max_write_stall` was held beyond it (I10).
- Seeds 7288 and 7320 of the same test: the image of a repair behind a cut link counted as a late arrival, although it brought no entry.
- From reading the code: a pulled slice could mark a log complete although a deposed leader's uncommitted command of an earlier epoch followed it.

Three tests ran 600 seeds each, from 1,000 on. One seed named the wrong cause for a justified refusal, which is corrected.

| Test | Snapshot | End of sync | Verdict | Refused: missing disk | Refused: order |
|---|---|---|---|---|---|
| `TestRandomOutagePromotions` | 170 | 430 | 0 | 0 | 0 |
| `TestRandomPromotions` | 155 | 145 | 2 | 132 | 8 |
| `TestRandomPromotionWithGuard` | 161 | 160 | 6 | 112 | 2 |

After the last correction, seeds 30,000 to 30,499 of each passed. One of those outages ended in a justified refusal, just after the link returned.

## Cost

`twinkv chaos link-cut --shards 20000 --duration 7s --recover-after 1s`, with 8 nodes at 2,000 operations/s, alternately, on a shared machine with a load average of 16 to 31.
No barrier timed out. The reference rate was not measured.

| | Longest stall of three runs |
|---|---|
| 1cd1ebb | 3,959, 3,955 and 3,989 ms |
| With the barrier | 3,972, 3,956 and 3,969 ms |

## What remains

- A secondary voter that is lost after a link cut under load causes a refusal. It is up to 40 ms ahead of its learner, so it does hold sync writes alone. Copying its
  tail to the learner after the cut would avoid that. A node that was already down is suspended, and prevents nothing.
- A link that returns just as the leases expire delivers writes before the next lease. Seed 121 of `TestRandomOutagePromotions` lost the primary site in those 0.2 s.
- While a primary node is down, no barrier completes. The promotion is then refused from the first stalled write that catch-up delivers until the first complete snapshot.

## Which refusals the simulation accepts

The check accepted three of the refusals whenever any disk was missing, and the fourth after any injected damage. It now computes the newest complete snapshot from the surviving
replicas, and requires a shard with the stated cause: an absent member and a log that ends before k, or no readable history back to that snapshot.

The narrower check found a needless refusal in its second thousand seeds (9301344). A new learner had no image yet, and a node that was no member had rebooted. A member without a log
counted as missing, because it may have voted and been removed. The survey now lists the empty replicas, which have acknowledged nothing. The verdict still counts them as missing.

"Most disks are unverified" was a fifth refusal. It cannot be removed: in `TestConsistentPromotionRefusesDisksThatForgotFloor` the survivors look like those of an ordinary reboot, and
the promotion would remove a value that a both-sites read has returned. But it is a case of "the survivors cannot reach the floor". The floor is what a majority has stored, so
survivors whose current disks miss some majority have no upper bound for it. The error now wraps that one.
