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

The history goes too, because a past snapshot would show a lost key as absent. The loss can grow between the listing and its execution, through new entries. The command then
refuses, and the operator lists again. An unreadable table block is excised first, and the shard's record keeps the excised bounds, so a crash between the two steps forgets nothing.

## Combining the replicas

The first release salvaged the leader's replica alone, and so deleted keys that a follower could read (against I11). The operator had to save them one by one, from stopped nodes.
The difficulty is that each replica stops at its own first undecidable entry, so a record of one is not valid at another.

| Option | Judgment |
|---|---|
| Take the value with the highest version | It revives a key that was deleted or replaced inside an unreadable range |
| Each replica replays its own log to the plan, and the results are united | A transfer between two keys, each damaged on another replica, loses both |
| Replicas repair single records from each other, without an operator | The best for users, but a new peer protocol among states that keep moving. Not built |
| **The plan's entry stops all replicas. One replay starts at the lowest applied index, and takes unknown records at each further one** | Chosen |

The replay runs the ordinary `Batch` on an engine that fails the read of any unknown record. The first release had a separate analysis of what a command reads, which
ignored imports and reapplications, and lost the keys of a mere retry. The listing runs the same replay without the recovered values. The target is the replica that is
furthest ahead, because the log carries records only forward. The patch is staged in memory, not in the log: after a restart the sources still have every record.

Three things that the tests found:

- **Wrong guess:** that a command which the lowest replica cannot decide only needs a proof that it had no effect. In several of 300 simulations, the replica that had applied
  it had written the value into an unreadable range. The request ID's record, or the version of another key, now also proves a success, and the log supplies the value.
  In the 1,000 cases of `TestMergeLosesOnlyWhatNoReplicaCanRead` that lowered the lost keys from 217 to 156. The merge recovers 3,075 others that the target cannot read.
- An undecidable command first left no request ID. If later writes had replaced its keys, nothing was listed, and its retry could execute again. It now gets a record that fails the retry.
- Replicas first discarded their unreadable ranges as soon as the plan committed. That made their history unusable before it had proved a lagging replica's keys unchanged.

A request ID's record has no keys, so the IDs of lost writes cannot be selected. The salvage stores a rewind, as a revert does, with the lost ranges instead. It makes the retry fail
rather than execute again, because an older write of the key would then return as its current value.

On four real processes, a shard of 200,000 values of 1,000 bytes had damage in 30% of its key range in each site. The confirming command took 2.7 s and lost no key
(`TestSalvageCombinesDamagedFiles -salvage-keys 200000`, one run on a shared machine).

## A replica beyond the retained log

It supplies the keys that the history of a current replica does not list as changed since. The first release counted the whole epoch of its last entry as changed, and so
lost its last second of writes. The listing now skips the start of that epoch, as far as the versions prove that the replica has applied it (`appliedPrefix`).

A version is no proof after a list of cluster version 2, after a reapplied write, or, in a recovered shard, before the term of that entry. The keys then still count as changed.
A job lists its writes in the epoch of its commit, and a removal lists none. For a replica that stopped during either, the listing starts at that epoch and skips nothing.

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

## Without a leader

A salvage needed a leader, and an import needed an intact store. A shard that a promotion had left unavailable, and whose remaining copies were all damaged, had neither (seed 8102796).

| Option | Judgment |
|---|---|
| Import the damaged replica with its unreadable ranges marked, and then salvage it | Not built. The import replaces all other replicas, so their readable records would be lost |
| Apply the patch to the stopped store in memory, and copy that | Not built. An unreadable range stays until its deletion is flushed, and a read-only engine never flushes |
| **Run the same merge, and stream its result as an image** | Chosen. Any source can be the target, also a running replica without a majority |

The sources get the end of the best log, extended backwards by the logs that overlap it. A stopped replica applies entries itself only where the merge cannot: through an undo,
and before that log starts. A merge that loses no record needs no confirmation, because a forced recovery ends the history anyway. So it also replaced the fallback to a store
with an equal log, which could not use an intact replica that was one entry behind. A running node learns its unreadable blocks from the scrub; the import reads the keys until no new one appears.

The status named `dr import` only for a shard without a layout. A released grant, a failed import and an unconfirmed loss all leave a layout without a replica. The controller now
stores the placed shards until one has a leader, and names the command for those that no node has a grant for.

## Open

- A table block names a range, not its keys, and one block of a recent flush spans whole shards. The salvage first deleted all of that range, including values
  which a get of the right key would find. The engine now lists the keys of the other blocks, and the salvage keeps each that the damaged table's filter excludes
  or that has a newer record.
- A replica beyond the retained log supplies no request IDs, and no keys once the history has expired.
- Damage that arises between two steps of an undo leaves a part of the removal applied. The salvage lists the removal as skipped, and does not name those keys.
- A command without a request ID, whose keys have all been replaced since, leaves no evidence of its outcome.

The first version of the revert broke Raft's safety, although 18,000 random schedules passed. A model-labelled review found the schedule: a member rejected
a probe before its new term was durable, crashed, and then acknowledged the earlier leader. Rejections now wait for the sync (`TestUnsyncedRejectionAllowsNoRevert`).
