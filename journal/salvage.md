# A shard without an intact replica

## Problem

A repair copies a snapshot, and a snapshot fails at the first unreadable record. With one bad value in a shard's only copy, no partner could be filled. The
first condition on that key then stopped the shard's apply for good. The random promotions found this by destroying the primary site while the learner was
empty, and had excluded state damage since.

## Options

| Option | Judgment |
|---|---|
| The operator deletes the key with `twinkv delete` | Works until an entry is stuck: the deletion queues behind it. No help for request IDs, history or unreadable tables |
| Snapshots skip or mark unreadable values | The copy would differ from an intact replica that returns later, and nobody confirms the loss |
| An offline tool drops the records on the stopped node | The same divergence. It needs the promise that every other replica is gone, which nothing enforces |
| A command that every replica applies, and that deletes named keys | Entries before it still have different outcomes on replicas that can read different records |
| **A log entry that names one replica and the confirmed loss. Every other replica refuses it, and copies the result** | Chosen. A stuck leader can still commit, and the existing repair does the copying |

## What is lost

The first design dropped only the unreadable keys, and evaluated the stuck entries against their absence. That is wrong: the destroyed primary site may have
acknowledged a transaction whose condition is now unreadable, and its writes to other keys would vanish without a report. So the keys that such a command writes
join the loss, transitively, and the same holds for a command whose request ID is unreadable, because it may be a retry. This deletes a readable old value in
the case where nobody ever applied the command. The replica cannot tell the cases apart.

The history goes too, because a past snapshot would show a lost key as absent. The loss can grow between the listing and its execution, through new entries. The store then
refuses, and the operator lists again. An unreadable table block is excised first, and the shard's record keeps the excised bounds, so a crash between the two steps forgets nothing.

## Committing the plan

**Wrong guess:** that a stuck leader can always commit. The scripted tests passed, but two of 400 random promotions with damage (seeds 708 and 836) did not: a promotion makes
a lagging learner the second voter, so the plan waited for the snapshot that it was meant to make possible. Applying an uncommitted plan would have needed an exception
to the commit rule. Instead the leader demotes that voter in one step, which is an ordinary safe Raft change when there are exactly two. The planner promotes it again.

A model-labelled review found that the sole voter then acknowledged writes from one disk, which is known to be damaged. It now fails the pending writes and refuses new
ones until a second voter exists. The flag is in the configuration, because one in memory would not survive a restart. Refusing writes on every sole voter would have stopped
the shards that a promotion starts from one surviving replica.

**Wrong guess:** that a salvage ends the damage. A source kept its unreadable snapshot open, and the puller resumed it after every salvage (seed 3301092). A failed read now closes it.

**Wrong guess:** that the plan can also wait for two lagging voters of three. Under a committed configuration a majority holds every committed entry, so one other
voter needs no snapshot. Only a forced configuration breaks that, and it has at most two voters. A voter that has lost its disk is unreachable instead, and `dr recover` then forces one.

**Wrong guess:** that only a forced configuration breaks it. An uncommitted joint configuration does too, because a learner is promoted with a small lag (seed 11008496).

| Option | Judgment |
|---|---|
| Change voters only when a majority of the new ones holds the commit index | Not tried. Members that receive entries lazily may never reach it under load |
| **The salvage appends the outgoing configuration again** | Chosen. It requires that no leader can have left the joint configuration: it is of this term, or half of the incoming voters lack it. `TestRandomSchedules` includes the step, and `spec/` does not |

## A pending undo

The undo of a consistent promotion reads the history, which a salvage drops, so the salvage was refused and the shard never served again.

| Option | Judgment |
|---|---|
| Undo what is readable, and delete the other keys | With unreadable change records, those keys are unknown |
| **Skip the undo, as one more line of the loss** | Chosen. The shard keeps writes that did commit. It gives up only its consistency with the other shards |

A later command with a condition or a request ID counts as undecidable, because another replica may have evaluated it after the undo.

## Open

- A repair discards an unreadable range while a source is reachable. If that source dies in the same instant (seed 2488), the range needs a salvage.
- A table block names a range, not its keys. The range also takes the readable, newer values within its bounds.
- Two replicas with different damage together hold every key. They are not merged: the operator reads the listed keys from the other disk with `twinkv inspect`, and
  writes them again. That does not cover a range, a request ID, or a replica that cannot apply its own log.

The first version of the revert broke Raft's safety, although 18,000 random schedules passed. A model-labelled review found the schedule: a member rejected
a probe before its new term was durable, crashed, and then acknowledged the earlier leader. Rejections now wait for the sync (`TestUnsyncedRejectionAllowsNoRevert`).
