# States that never converged

Two seeds of commit 1cd1ebb never settled, and one reached term 2,745. Each fix was first applied to that commit, so that the seed kept its schedule up to the fault.

## A swap to a learner that cannot vote yet

Seed 770002809 of `TestRandomFaultsWithGuard`. The leader appended a configuration with a new learner, and the secondary voter lost its disk before it had that entry.
Under the two-site rule only a learner swap could commit it. Raft allows a swap only to a learner of the committed configuration, because a promotion asks no other.
The planner preferred the new learner, which the layout named, and repeated the refused step forever. The old learner was current all the time. With the default
policy the fall to async hides this.

The planner now uses Raft's own predicate, which also covers a learner whose suspension ends in an uncommitted entry. The seed then swaps twice, within 110 ms.
Allowing the swap to the new learner instead would break `TestUnknownLearnerIsNotSwappedIn`.

## Catch-up under bursts

Seed 770002909 of `TestRandomPromotionWithGuard` stayed in sync-recover. **Wrong guess:** the third voter, or two learners that wait for each other. A trace showed
a transfer that advanced, but more slowly than the writes: its backlog grew from 1.7 to 4.2 MB in 55 s. Rare values of up to 400 KiB exceeded the link budget.
The minimum of twice the lagging write rate ([catch-up-pacing.md](catch-up-pacing.md)) assumed even traffic, in three ways.

| Cause | Change | Sync-recover of the seed, with that change alone |
|---|---|---|
| Tokens that were overdrawn at a high rate were repaid at the minimum rate, once for 15 s | A lower rate scales the debt | 17.8 s |
| A foreground burst displaced up to 90% of a second's catch-up, including the minimum | The directive names the minimum, which is not displaced | 5.8 s |
| The lagging rate was that of the last second, so the minimum vanished between two bursts | It stays at least at its average over 8 s | Over 60 s |

All three give 5.8 s. `TestCatchUpEndsUnderBurstsAboveLinkBudget` has longer pauses between its writes, and fails without the last one.

## Leaders with different layouts

A node that hears no controller keeps its old layout. During a switchover, it and a current node each named the other as the leader, and transferred the leadership
back and forth. Only a leader changes a configuration, so membership can oscillate only together with the leadership. It did so here,
because each leader moved the votes to its own layout first. A drain that the drained node misses does not oscillate.

| Option | Judgment |
|---|---|
| A backoff between transfers | It slows the cycle, and delays a legitimate transfer |
| A stale leader takes no voluntary step | The shard then stays with the node that cannot repair or drain it |
| Peers pass the topology on | A second source of topologies, with its own rollback cases |
| **Heartbeats carry the topology version, and a layout never moves a leadership to a lower one** | Chosen. Versions only rise along transfers, so there is no cycle. It delays a transfer by up to one heartbeat |

Transfers away from a degraded, slow or isolated leader ignore the version. They do not depend on the layout, and nothing returns a leadership to such a node.

## One very long log write

A voter that sees a new term waits four times its average sync time before it campaigns. A pause of 5 minutes within one write made that wait 150 s, and a random
recovery found a shard without a leader. The discount for pauses runs at the next tick, which can follow the write's completion, and it does not cover a hung disk.
Bounding the election's wait alone would leave the same average in heartbeats and in the status. So each sample is bounded to 3 s, and one outlier adds 1.5 s to the wait.
