# Counters

A balance needed a get and a compare-and-swap, so one hot account stopped at 103 payments/s.

## Design

An addition is a third kind of write in the ordinary command. Applying it first turns each addition into the put of its sum. History,
snapshots, backups, revert and undo therefore have no code for counters.

Four things did need to know:

- **Request IDs.** The record keeps the sums, or the failure with the value that it saw. A limit of 100 additions bounds it at 800 bytes.
- **Salvage.** An addition reads its key, so a lost counter loses the other writes of its transaction, as a lost condition does.
- **Reconcile.** The entry has only the amount. See below.
- **The cluster version.** I first added version 3 with a check at the leader. But a new cluster starts at the lowest supported version, so
  it had no counters until every process had reported, and four tests of the controller saw an extra audit event. Version 2 is
  unreleased and cannot run beside version 1, so additions belong to it, like the other new commands.

## What reconcile exports

| Option | Problem |
|---|---|
| The amount, added again by `apply` | After a compacted or damaged part of the log, it silently gives a wrong sum |
| The sum from the request record | That expires after 10 minutes, and an async period can last hours |
| The sum, computed backwards from the final value | A later put or delete hides all earlier sums |
| The sum from a record per log index (chosen) | One more small record for each command with additions |

That record already existed for commands without effect, and is trimmed with the archive. A put pays nothing. The export also
has the amount, which an operator needs if the counter has changed since the promotion.

## Results

One balance with `min` 0, 8 nodes, 20,000 shards, a 1.5 ms round trip, 32 cores, commit 1f73192, three runs, every sum checked:

| Load | Applied writes/s | p50 | p99 |
|---|---|---|---|
| 32,000/s, of which 2% are refused at the bound | 31,305 to 31,309 | 3.6 to 3.8 ms | 16 to 46 ms |
| Closed loop, 3 s measured | 271,000 to 289,000 | 27 to 29 ms | 36 to 39 ms |

The transaction has only the addition. A debit with an outbox record was not measured.

## Mistakes

- The effect record was read with a size limit of zero, because only its presence had mattered. The unit test found it.
- The simulation's model executed a failed transaction with version 0, which means absent. Most seeds failed until it used another.
