# Dropped additions as deltas, and conflicts as a work list

This analysis is model-labelled. Options were rejected by argument unless a figure is given.

## Problem

After a promotion, one new payment changed a bank's position, and every dropped payment of that bank then conflicted: 19,376 of 19,524 in a drill. The conflicts existed only in
the output of `apply`. After a second promotion, the rest of the first export could never be applied.

## Has a counter only been added to?

| Option | Why not |
|---|---|
| A tombstone for each put since the promotion | Every put pays, and the limit of 100,000 is reached in seconds |
| A record for each counter, deleted by a put | A second write for each new counter, and a limit again |
| The history | It expires, and differs between replicas |
| **The value's header names the write that its additions started from** | Chosen. No further read or write, no limit, and an undo or an image carries it |

The header has that field, about 10 bytes, only in shards that were promoted under version 5. A chain that starts at an absent key needs the tombstones of deletes too.

An addition keeps its exported version if the counter has the value that it read in the old site. Otherwise it gets the version of its entry, so that no version stands for two values.
The entry's effect stores the new sums, and a later export has those. `Transaction.computeSums` is the one evaluation, for `apply` and for a resolution.

## A retry must not be booked twice

A successful retry used to change the keys, which made the original a conflict. A sum shows nothing, and request IDs expire after 20 minutes.

| Option | Why not |
|---|---|
| Keep the request IDs of the first periods | Backups and exports would take them for live ones |
| Record every addition until the export is applied | 155 GB a day at 60,000 writes/s, and no bound if nobody applies it |
| **A permanent record for each request with an addition, for one deduplication window** | Chosen. About 3 GB at that rate |

A repetition after the window is executed twice, as it would be without a disaster. The random recoveries found that case, and the model now accepts it.

## Where the conflicts are

The controllers cannot hold 20,000 values of 1 MiB, and a file on an operator's machine must not be their only copy. The transaction is in its shard's log anyway, so the shard stores it, and a
resolution is one entry or job there. The ID is that of the first export, so a dropped resolution and its second attempt meet in one item.

The controllers have only counts, which `apply` and `resolve` read from all shards afterwards. Counts that each leader reports would cost every heartbeat something, and a shard that loses an item
would lower them. The ledger instead keeps the highest total until a whole `apply` has listed everything again.

A resolution sends the stored writes back through the log instead of naming them. A later export then needs nothing but the entry.

The 17 reasons remain as a detail, because programs read them. Operators act on six kinds.

## The second promotion

- The earlier export waited because the later promotion may have dropped a rejection. The later export now lists those, so the earlier one waits only until that is applied.
- A removal used to reset the position, after which a delta would be added twice. The position now stays: the removed writes return with the removal's export, and the records of conflicts have no epoch.
  A first version lost the origin of a removed sum, and so made the rest of the earlier export conflict.
- The later export also lists each discard. Without that, the tester's discarded debit was executed once its account had been funded. A merged transaction still omits discards, so the conflict
  opens again: `MayLackRejections` stops a conditional transaction, and the changed key an unconditional one.
- The report has a checksum of the removed versions, so `apply` can tell that a file is whole after its report is gone.

## A reapplied revert

Its request IDs return in other epochs. `apply` now converts the revert's epochs to a range of versions. A merged transaction has no epochs, and the epochs cannot order two reapplied reverts, so those stay inexact.

## A rejection after the listing

A client can get a final rejection after `apply` has listed its transaction. The resolution then changes the item to `retried` and executes nothing. The command carries what the operator saw,
because a shard that refused only once would execute the repetition of a request whose response was lost.

## Open

- `apply` reaches 19,000 to 21,300 transactions/s, and the target is 50,000. Before the parallel parsing, none of three runs ended within 100 s, against 81 to 91 s with the setup. The command needs
  about 70 µs of CPU for each transaction, and a window is filled, sent and handled in sequence. Sending one window while the next is filled has not been tried.
- A history of cluster version 4 or below has sums and no [deltas](history-deltas.md). A resolution refuses to put such an integer over a newer value with a `SumOrigin`, or over a newer integer
  with a `ttl`, which stores none. Refusing every newer integer would stop the second of two resolutions of one key.
- A dropped restore returns only through a resolution. To return by itself, its export needs the imported request IDs with their scopes, and the raise of the versions.
- The records of retries, and resolved items, are never deleted, except that the second promotion after them deletes the former.
