# Transactions in snapshots, promotions and the audit

## Problem

A snapshot is the entries below an epoch. The parts of a transaction are written by entries in several shards, milliseconds after the answer, so a round falls between them.
The simulation's bank showed partial transfers in snapshots, and a plain promotion outside sync left 529 of them after 200 ms of uneven replication on real processes.

## Snapshots

Snapshot k has a transaction if its commit epoch is below k. A part that a later epoch writes is *late*.

| Option | Why not |
|---|---|
| The round waits for all intents | Under load there always are some, and one shard without a majority would stop the snapshots of all |
| A late part edits the undo records back to its commit epoch | No reader changes, and an undo to a complete snapshot needs no intents. But at the end of sync, a late resolve can survive while the home's prepare, committed only in async, does not. That part must be reversed, and the edit has overwritten the value that this needs |
| The same, with the commit epoch raised to the async state of the decide | A successor that recovers an attempt cannot tell whether it was acknowledged in sync, so an earlier snapshot could lack an acknowledged transfer |
| Late records by attempt | A get would scan all of them since its snapshot |

Chosen: one late record for each key and epoch, beside an unchanged history. A hot account thus adds one record a second. It has the key format and the block lifetimes of an undo record,
so a get of an old snapshot skips the blocks of other epochs. A shard that has never had such a transaction reads and writes none.

The request ID has the commit epoch. With the epoch of the decide, a revert would keep the transfer and let its retry execute again.

A secondary node's progress ends at its oldest prepare without an outcome. The log drops an entry when it enters the apply queue, so each replica lists the epochs of its unapplied steps.
The applied epoch would be a simpler bound, but it is minutes old in a rarely written shard, and one of those is nearly always in the queue.

## Undo

The undo gives the state of a log that ends at the point, and the protocol does the rest. The commit record has the whole intent, so it restores that too.
An aborted intent is not restored: its attempt can then only abort again. A decision is kept in the history if a later epoch forgets it. Without that, a restored intent would find its attempt
unknown and abort, although the home has written its part. Vote records are forgotten only in sync, before every point.

Commit records cost about 3 of the 26 µs in which `BenchmarkApplyTransfers` applies a transfer (25.4 and 26.3 with them, 23.6 and 22.3 without, on a busy machine).
They hold the values of their puts, which doubles the history of those. A reference to the intent would need the engine to share a body between kinds with different lifetimes.

## Promotion

Whole transactions need the coverage of the end of sync, and not its order. So the default tries the consistent point, and then the end of sync without the proof. The second attempt can follow only the
first one's export, because a write between the snapshot and the end of sync shows only there.

A `no-data-loss` verdict needs no removal. The first version removed the entries from outside sync anyway, for fear of a partial transaction that no client had seen. But that verdict has such entries only
during a switchover, when the survivors have all of them, and the independent check found acknowledged writes removed under it.

## Audit

An hour at 50,000 transfers a second has 360 million parts, too many to join. Each home adds a hash for each of its participants, and each participant subtracts its own, by commit epoch.
Only the epochs whose sum is not zero are listed. The audit reads a new snapshot, which waits for the earlier intents.

## Limits

- After a salvage the audit knows nothing about earlier transactions, also of other shards. A bound for each shard would list every part since the oldest history.
- The second pass holds all parts of the unbalanced epochs in memory. After the loss of hours of one shard, that is hours of parts.
