# Atomic restores and reverts

## Problem

The jobs of different shards committed independently. A command that died between two commits left some shards changed, which live reads and snapshot reads returned (I16).
A snapshot could also have a job's commit without its steps, so the secondary site could not read it behind a cut link.

## Options

| Option | Why not |
|---|---|
| Lock whole shards from the prepare, and install with the epoch of the decision | Every snapshot is whole and readable. But all keys of the cluster wait for the installation of all shards, also those outside the prefix |
| The same with a lock on the prefix | The list of changes and the versions of a shard are ordered by epoch, so an installation cannot precede other writes |
| Publish the snapshots in between, and refuse to read them | Each node's progress skips its own unusable epochs, and their minimum, the secondary snapshot, can be unusable elsewhere |
| The decision in the controllers | They would be on the data path, and a promotion would have to carry it |

## Choice

Two-phase commit with presumed abort, a lock on the prefix, and no snapshot round while a leader has a prepared or running job.

- The decision is a job without parts in shard 0, whose leader is already a neighbor of all leaders. It is named by the version of its begin, so a delayed begin revives nothing.
  Any applied state from that version on may answer, because an outcome never changes. No read quorum is needed.
- A leader checks for jobs when it adopts the round's epoch. If it has none, a later prepare has that epoch and its response is held, so the decision and all commits have it too.
  A log-only leader cannot tell, and begins no round.
- The command also sends the commits, so a partition between two leaders delays nothing while it lives.
- The end of sync is a consistent point without a round. If the decision precedes it and a shard's commit follows it, the removal would undo that shard, whose parts are gone.
  Such a commit is pinned: if it has reached the promoted site and no later snapshot has, `--consistent` refuses.

A plain promotion outside sync, `dr recover` and a salvage drop committed entries by design, so the check for partial snapshots stays.

## Cost

The keys with the prefix now wait from the first prepare until their own shard has installed. The lock of a whole shard is as long as before, because the installation is unchanged.
Shortening it needs reads and writes that merge the staged parts with the keys, which needs parts that are sorted and indexed.

## Resolutions

A promotion can drop the job in some shards. `dr conflicts resolve --apply` wrote its keys as a client's and recorded no job, so every later snapshot counted as partial.
The shard now records the job with the resolution. The end of a restore in an export has the job's ID for that. Its epoch would not do: two restores can compare the same snapshot.
A discarded conflict records nothing, because the snapshot is then partial.
The export of a dropped resolution lacks that ID, because `ComputeInstalledForm` omits the markers, so `apply` puts back only its keys.
