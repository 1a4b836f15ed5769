# Transactions across shards

This analysis is model-labelled. [The manual](../../docs/internals/transactions.md) has the protocol.

## Problem

A payment debits one bank and credits another. With transactions on one tag it took four sequential transactions and 16 key writes, and a crash left a settlement with 74 of 200
banks booked. Lock-based two-phase commit is atomic, but holds the hot account for two commits: about 250 debits/s, and one account has 45% of them.

## Roofline

The target is 100,000 transfers/s on 32 cores, which leaves 320 µs for each, including the client.

| Resource | Limit | Need |
|---|---|---|
| Log entries of one machine | About 500,000/s | 5 steps for each transfer: all of it, with one entry for each step |
| The hot shard | 334,000 single debits/s, so 3 µs each | 45,000 prepares and as many resolves, so at most 11 µs for each step |
| Applied changes on each replica | A put is 2 changes | 3 keys, a request ID, 2 commit records, and 3 records that are stored and deleted: 12 |
| Latency | One commit and a round trip within the site | The same, if the answer does not wait for the decide |

So steps must share entries, additions must share a key, and the answer must follow the prepares.

## Decisions

| Question | Chosen | Rejected, by argument |
|---|---|---|
| Entries | All steps of a shard's round in one. A forget waits up to 500 ms for another step | One for each step uses the machine's whole entry rate |
| Versions | The steps of an entry share its version. No reader sees the states between them, and a position with the step's index orders them | A version for each step would break the formula from term and index |
| Damage within an entry | Read all inputs first, so the entry applies whole or not at all | A rollback of the write batch would also have to undo the table of locks, and a salvage's knowledge of records |
| Intents | Ordinary replicated records, and an index in memory. A flush already drops a key that is stored and deleted within it | In the shard's record, which each chunk of an image repeats: a part has up to 4 MiB |
| The leader's view | Its own table, which shares the immutable records and follows the results | A lock on the applied table, between the event loop and the apply worker |
| Escrow | Each part gives a key one delta and one range of valid values. Running sums and two sorted lists of bounds decide in constant time | A pass over the holders, of which the hot account has hundreds |
| Aborted attempts | A record on disk that expires with the request IDs | In memory until sync: an overload during an outage would have no bound |
| A ttl | It counts from the prepare, whose entry has a stamp | From the resolve, where the shard's clock may be behind, so that the key would expire early |
| Salvage | Skip an entry with a lost input, and keep its intents | Dropping its keys, as for a command: one damaged key would delete each hot account of the same entry |

A property test compares each vote with a search of all subsets and orders of the intents.

## Speed of the applied state

`bench/transfers.sh` on an idle machine with 32 cores, 8 nodes and 1,024 shards, in three alternating runs of 14 s. Each figure is the range of those runs.

| Change | Server CPU for each transfer, `peak` | Transfers/s |
|---|---|---|
| The first version, without commit records | 200 to 225 µs | 69,000 to 74,000 |
| Each key read and written once in an entry, and flat indexes for the locks | 145 to 160 µs | 71,000 to 92,000 |

Apply had been 55% of the servers' time. Each counter was read nine times on each replica: before the entry's first change, in the step, and for the history. Go maps took a further 14%,
mostly in cache misses, because each of a node's shards has four small ones. The two changes were measured only together.

With commit records a transfer wrote 7.3 KB, and the disk was busy for 70% of the time. Each replica stored the record of 300 bytes in the log, in a value file and in the commit record. The
last two now refer to the log entry of the prepare, and a transfer writes 4.5 to 5.3 KB. Before that change (6f796e23), with 4,096 in flight, two runs had 84,000 and 69,000/s, and one with evenly used
accounts 94,000/s. In the slower run only three nodes led shards. The loops of the leaders were busy for 80 to 96% of the time, and the servers used 17 cores.

Intents and decisions still pass through the write buffer, as 6 of a transfer's 14 changes. Keeping them out until a flush would save an estimated 5% of apply, and was not built: the event loops
are the limit.

## A measurement on a starved host

The whole table ran three times at 520df63c, with 20,000 shards, alternately with PostgreSQL 15 (one synchronous standby of three, 8 clients). The host withheld a quarter to two fifths of the machine's
processor time, so these figures show no capacity. Every total was conserved, and no answer was wrong.

| Measurement | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| p50 at 500/s, against a put, ms | 13.6, 8.0 | 6.3, 3.6 | 5.7, 3.2 |
| Offered 100,000/s: completed, and the rest refused | 12,100 | 24,300 | 39,300 |
| 8,192 in flight: skewed, even | 22,000, 24,700 | 29,300, 41,100 | 50,600, 49,000 |
| 2,400 in flight, without link delay | 19,200 | 31,400 | 37,800 |
| PostgreSQL | 378 | 794 | 1,151 |
| Longest settlement, ms | 1,296, with overload | 148 | 179 |
| Stall after the hot leader's death, s | 4.6, with overload | 0.61 | 1.0 |

Three more runs at 6ae45289 met such a host too. They completed 7,900, 18,900 and 24,000/s of 100,000 offered, against 44,300, 36,700 and 50,900/s with 8,192 in flight, and 34,200, 26,500 and
39,300/s with 2,400 and no link delay.

So beyond its capacity, the open loop completed only 18 to 83% of what the closed one did, with stalls of 2 to 7 s. The cause was not examined.

## On a quiet machine

207a5433 with 20,000 shards, in runs of 10 s of which 4 s are warmup. The host withheld 2 to 3% of the processor time. Every total was conserved, and no answer was wrong.

| Measurement | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `peak`: transfers/s, with no failure | 81,266 | 96,879 | 88,703 |
| Its p50 and p99, ms | 27.2, 62.6 | 23.4, 53.3 | 25.0, 62.0 |
| Its server CPU for each transfer, µs | 195 | 167 | 184 |
| `rate`: completed of 100,000/s | 73,441 | 65,359 | 57,871 |
| Its p50 and p99, ms | 186, 2,832 | 340, 1,825 | 685, 4,792 |
| Its failures | 152,729 | 180,200 | 220,904 |
| p50 at 500/s, against a put, ms | 3.77, 2.61 | 3.78, 2.56 | 3.95, 2.70 |
| p99 at 500/s, against a put, ms | 25.3, 15.1 | 21.1, 11.6 | 31.2, 15.7 |

4a19443e had reached 64,000 to 73,000/s with 2,400 in flight, and a p50 at 500/s of 1.29 to 1.41 times a put's. It did not alternate with these runs. The open loop still completes less than the closed one,
which has no link delay here. These runs were not profiled, and PostgreSQL did not run beside them.

The reference run alternated with 6eb37e5e, the commit before the transactions; [the manual](../../docs/using/performance.md#transfers) has each run. The medians changed by +0.2% for the server CPU, -7% for
the p50 and +3% for the p99, all within the older commit's range. The host withheld 2, 7 and 3% in that commit's runs. The comparison includes every other change between the two commits.

## Limits

- A retry cannot tell which parts a revert with a prefix has removed. It gets `partly_reverted` after any such revert within its window.
- If a salvage drops a counter, a pending debit of it fails. That part is not written, and the audit lists the transaction.
