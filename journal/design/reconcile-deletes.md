# Deletes between a promotion and `reconcile apply`

## Problem

Without held writes, a client could write a key after the promotion and delete it again. `reconcile apply` then saw an absent key, and put the exported value back.
The export marked the keys that had existed in the old site, which caught the deletes of old keys, but never those of a key that the dropped write had created.

## Options

| Option | Judgment |
|---|---|
| Read the history while the command is applied | History expires differently on each replica, so the replicas would diverge |
| The leader reads the history and its unapplied entries before it proposes | Deterministic, but the old disks rarely arrive within the hour of `history_retention`, and every new payment would then be a conflict. The history also omits the delete of an absent key, and cannot tell a client's change from a reapplied one |
| Any delete in the shard makes all its absent keys conflicts | An application with an outbox deletes in every shard within seconds |
| A tombstone for every delete, for ever | Unbounded |
| Tombstones only after a promotion, at most 100,000 for each shard | Chosen |

The first guess was the history. The delete of an absent key decided against it: a client that deletes a record whose put was dropped gets an acknowledgment, and
expects the record to stay deleted.

One delete a second in each shard, a third of the reference load, reaches the limit after 28 hours. By calculation, that is about 3 GB on a node with 1,333 replicas. The next delete
discards all tombstones of its shard, and each absent key is then a `possibly_deleted` conflict. A hot shard gets there sooner. A cluster that was never promoted pays
two comparisons for each command. A promoted one pays a lookup for each command with a delete, and two small records until the limit. That cost was not measured.

A header record, written by the first client command of a generation, says that the tombstones are complete. Its absence covers three cases with one rule: the limit,
a salvage, and a promotion under the first release. The `existed` field of the export is gone.

## Streaming

The files are validated once, which notes where each shard's sorted runs are. They are then merged and applied in windows of 32 MiB. Unless writes are held, another pass
first looks for a transaction that needs several commands, so that this refusal still changes nothing.

An export of 319 MB with 250,202 transactions took 103 MiB instead of 622 MiB, and 14 s instead of 8 s, in one run each on a busy machine. The extra passes parse the JSON again.

## A failing source of the removal export

If the chosen replica is damaged or lacks the history, and its partner has the same log, the export restarts at the partner. The chosen replica then fails at the undo
command, and is repaired from that partner. A partner with a shorter log is no substitute, because the export would lack writes that the plan removes.

For a node that stops during the export, that fallback would be wrong: the plan would still choose that node's logs, and only that node can start their shards.
The command starts a new ballot instead, which needs `--allow-missing-nodes` like any other missing node.
