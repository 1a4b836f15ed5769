# Removing a large shard's writes

## Problem

Three faults of 1cd1ebb, each shown by a reproduction on real processes:

- Each page of the export listed and sorted all changed keys again, and scanned all request IDs: 176 s for a million keys.
- The undo read every restored value and wrote one batch: five times the data in memory, and a panic above 4 GiB. The command also held a whole shard.
- A shard's removed writes were one transaction, so one conflict discarded all of them.

A fourth appeared with the target of 10 s for the other shards: the export preceded the plan, and 8 GiB of JSON takes over a minute however it is read.

## When a large shard is exported

| Option | Judgment |
|---|---|
| Before the plan, as before | Kept for shards of one page, and for cluster version 2 |
| Leave the shard unforced, and force it after its export | Not built. It would have no leader and no repair for minutes, and a recovery of its majority would force it without the undo |
| Undo at once, and export from the history afterwards | Not built. The undo would copy 8 GiB of removed values, and a full disk drops the history |
| Force it with a held undo, which a later entry releases | Chosen. The group replicates and repairs as usual, and its log is the only state of the procedure |

The release is an ordinary undo command, which changes nothing when it is applied second. Only a leader exports. A follower may apply committed entries
before its own log has them on disk, or may install an image of a partial undo, so "my log has no release" proves nothing there.

The parts are separate immutable files, joined at the end. Appending to one file saves a copy, but a resumed run would have to truncate a file that is the only
copy of released shards. Leaving the parts apart would let a script that passes `export_path` to `dr reconcile apply` skip the large shards without an error.

The join first copied every part, so 8 GiB of inserts needed 21 GiB for their export. It now renames the largest part to a name with its size, and appends the others.
A resumed run writes the same bytes at the same offsets, and truncates nothing.

The costs: the stored report is fixed before a large shard is read, so its counts cover one page of it. And damage to a removed value on every replica is
found after the promotion, unless a dry run came first. The limit applies to each shard, so thousands of shards below it still delay the plan.

## The undo

| Option | Judgment |
|---|---|
| Build the result in the shard's second keyspace, and switch | Not built. Atomic, but linear in the shard instead of in the removal |
| For each listed key, look up its value at the target | Not built. It needs a set of the finished keys; without one, a 1 MiB value that was overwritten a million times is read a million times |
| Delete each key that a change created, then write each replaced value that is older than the target | Chosen. It reads no current value, so it is idempotent and stores no progress |

The replica does not take the entry from its log until the last step, so the existing rule that a read waits for the applied index hides the partial state.
A first pass only reads, which doubles the reads; without it a salvage would find half an undo whenever a replaced value is damaged. One window remains,
behind a confirmation of data loss: damage that appears on every replica during the second pass.

While writing this it turned out that a promoted node could expire the history that its pending undo needed, because nothing holds it once there is no
secondary site. It now keeps it.

## Other procedures before the undo is complete

An import applies the whole log in memory, so it already completed a partial undo. But it also completed a held one, without an export or a confirmation.
A second promotion replaced the only plan that could release the shard.

| Option | Judgment |
|---|---|
| Only refuse the rejoin | Not enough. A shard without a leader shows no state, and refusing then would block the rejoin for good if its nodes are lost |
| Carry the held undo into the second plan | Not built. Its export would belong to a promotion that is no longer the last one |
| Import the other shards, and leave the held one out | The first guess. An import retires the dead nodes, which are the only ones that can export |
| Refuse the whole command, and complete the undo after a confirmation of data loss | Chosen, for both commands |

A replica can install an image from between two steps before it has the undo entry. `dr import` and `dr recover` recognize its log by the plan, and refuse it.
They cannot if no node with the plan answers, and neither can a second promotion. That needs a rejoin while the shard had no leader, and then the loss of the
site between that image and the next append. So from cluster version 3 on, each step that writes also stores the undo's target in the shard record, and the
image header copies it. A tag precedes it, so every other record and image keeps its encoding. The replica keeps its history, and reports the target with its log.
A promotion and `dr recover` append the undo entry again. An import completes the undo in memory.

Completing it locally at the next entry would be shorter, but a partner with the same log and an image from before the first step would then diverge.
The check by the plan remains for cluster version 2.

That earlier image has whole transactions, but still has the removed writes, and a second promotion served them. So did a log that ended at the forced configuration.

| Option | Judgment |
|---|---|
| Mark the state when the replica stops before the undo | Not built. A source that has only the configuration's entry does not know of the undo |
| Put the undo before the configuration | Not built. A held undo would keep the configuration from being applied |
| The target in the topology | Not built. A shard without a removal has later writes above the target too |
| **The configuration's entry carries the undo as an annotation** | Chosen. Applying it sets the same field as a step does |

The field also says whether the undo is held. Otherwise such a replica would complete an undo whose writes have no export. A replica without data now refuses an image from before the
promotion, which has no annotation. Its first version pulled the same image 8,400 times in an hour of its test, until the refusal also excluded that source.

## Units

The first guess was that versions and the order of the change list identify the transactions. They do not: the list `a, b` with the final versions 1 and 2
comes from {a}, {b} and also from {a, b}, {b}. Without more records, a whole epoch is the smallest safe unit, and that remains so for older history.

The list now has every write, including overwrites within an epoch and deletes of absent keys. Those deletes matter: if an earlier delete of the key has a
conflict, the later transaction must not return without its own.

| Encoding of the command boundaries | Result |
|---|---|
| The version before each command | `TestDeltaSizeFollowsChanges` failed: 0.313 for deletes, with a limit of 0.3 |
| No version for a single-key command that follows one | Chosen. A run of single puts adds no bytes, and that test passes |

Both use the record that already starts an epoch, which version 2 skips. A flag in it says that the whole epoch is listed. It is set only from cluster version
3 on, because an old binary can continue an epoch that a new one began. Keeping the intermediate values would make every transaction a unit, but a hot key
would then store each of its values.

Memory is the keys of two epochs and at most 524,288 request IDs. Those are stored in the order of their IDs, so a larger removal scans them once for each
window. That term is quadratic, but the IDs of a shard expire after at most 16.5 minutes.

## Measurements

`BenchmarkRemoval`, whose table is in `docs/using/performance.md`. Four times the writes took 3.4 to 4.1 times as long until the shard served. The first version
allocated each window of request IDs anew, and a node reached 610 MiB for a million overwrites, with a budget of 592. Reusing one array gave 528 MiB. That shard
served after 38 s before the change and 44 s after it, in single runs on a busy machine. Single runs of 250,000 overwrites took 7.7, 8.3 and 10.7 s.

The two reproductions: the dry run of 600,000 inserts takes 1.9 s, and undoing the deletion of 600 MiB raises a node's peak from 345 to 378 MiB.

### Disk space on the value-log engine

The engine compresses no value, and 2 GiB of inserts took 21 GB at their peak.

| Cause | Size | Change |
|---|---|---|
| The load outran the secondary site, so four replicas and a third voter archived a second copy | 9 GiB | The benchmark writes 64 MiB/s, with a higher link setting |
| Batches of 1 MiB values leave the end of an 8 MiB log segment empty | 18 to 25% of the values | It uses values of 1 MB, of which eight fit: 8% |
| The join copied the export | 2.7 GiB | It appends to the largest part |
| An undo wrote each restored value again | 2 GiB on each replica | It stores the address of the undo record's value. Deletes of 2 GiB then served after 2.3 s, instead of 16 to 19 s in three runs |

8 GB now take 35 GB. **Wrong guess:** that losing one primary voter before the load saves a quarter. The others then archive every entry for it. With `max_archive_size` at 256 MiB,
the state directory of the third voter still grew to 5.4 GiB within 100 s, and two runs of 8 GiB were stopped at 36 GB. [That growth is intended](space-accounting.md#a-third-voter).
