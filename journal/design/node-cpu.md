# The CPU of a write and of a get

## Problem

A write cost 47 µs of server CPU at the peak, against a target of 30, and a get 9.7 µs against 6. Two primary nodes reached 217,000 writes/s with 4 cores each, and the target was 400,000 with 8.

Unless a table says otherwise, a figure is from 4 nodes with 20,000 shards and their load generator on 8 cores of a busy Xeon. Two variants ran at the same time on the same cores, so
only their ratio counts, and identical builds differ by up to 3%.

## Profile and roofline

Shares of the storage nodes' CPU, after the changes below:

| Part | Share | Largest item |
|---|---|---|
| Raft in the stripes | 30% | Prefetching replicas, 4% |
| Apply | 28% | Prefetching entries and shard records, 3% |
| Flush | 14% | Sorting, 3% |
| Merge | 6% | |
| The serial part of the loop | 9% | Copies of frames, 2% |
| Sockets, the log, the collector and the scheduler | 13% | |

Only `memmove`, at 6%, exceeds 4%. A shard gets a few writes a second, so nothing is batched for it. A write visits its replicas about twelve times and its shard records four times, each with 10 to 20 cold cache lines, and
its entry becomes cold again between the append, the commit, the apply and the flush. Apply, flush and merge of the three followers are 36%. Without them a write would cost 25 µs, so the target needs followers that
do a quarter of their present work, or batches of several writes for each shard in all stages.

The serial part is 1.05 µs for each write on each of two primary nodes, which allows 950,000 writes/s. Their 12 µs of CPU each allow 670,000 with 8 cores.

## Changes

| Change, alone | µs for each operation, without and with | Kept |
|---|---|---|
| `MADV_COLLAPSE` of the whole heap from outside, 5 s before the measurement | 50.9, 44.2 | As the next row |
| A node collapses its mostly resident ranges, for at most a fifth of a processor; seconds 7 to 15 | 39.5, 36.8 | Yes |
| Followers apply every 600 ms instead of 40, up to 16 MiB | 48.7, 46.0; a follower 9.7, 8.6 | No: a new leader would first apply up to 130 ms of entries |
| Every 250 ms, up to 2 MiB | 36.1, 35.4 | No |
| One lookup of a written key in the batch instead of up to five | 45.6, 46.1 | Yes. Its share in the profile fell from 4.4 to 3.3% |
| A bitmap instead of a sort for the commit records | Share 1.1%, 0.6% | Yes |
| Fewer visits of [late writes](overload-feedback.md) | Share 5.8%, 2.9% | Yes |
| Prefetching of all lines of a replica. A list of fields had missed one since the structure grew | 43.6, 43.2; 42.4, 39.6 | Yes |
| A new profile for the compiler | 36.5, 36.0 | Yes |
| Gets: no copy of the shard record on the loop, a pooled one in the worker, one allocation of the value, and no visit for a read that is merely in flight at a tick | 11.7, 9.9 | Yes |

[An earlier attempt](peak-throughput.md#not-kept) collapsed the whole heap without pacing, and lost more than it gained in a run of 10 s. The cost is paid once, so the pass is now paced, skips sparse ranges,
and runs only on a busy node.

**Wrong guess:** that followers would gain much from large sorted batches. Even 600 ms hold only two or three writes of a shard at that rate, and the entries are cold either way.

A get is as flat as a write: the lookup was 20%, the two messages of its confirmation 20%, and the client's socket 15%. A confirmation for each pair of nodes instead of each shard would remove most of the second part.

## Not built

| Idea | Reason |
|---|---|
| The leader sends the outcome of each command | The lookups of the followers are 4% at the peak, and a damaged index would spread |
| Commit indexes only with the next append, or after a second | About 8% with batched applies, by estimate. Exports, snapshots in the secondary site and failovers all wait for them |
| Values stay in their frames instead of the write buffer | The copies are 1.2%, and one value would retain a whole frame |
| Independent partitions | The serial part is not the limit |

## Against version 4

The gains of the writes are relative to a build that already had transactions. Against version 4, three simultaneous pairs had 0.95, 1.00 and 0.96 times the CPU for a write, and 0.60, 0.65 and 0.57 for a get. We did not
isolate what transactions and the relay to the learner add. In two of those runs of gets, one node of version 4 had nearly all the load.

Twice Dragonboat's earlier best is 808,000 writes/s. At 36 to 43 µs in the servers and 10 in the generator, 32 cores allow at most 700,000. Dragonboat was not measured again.

## Workers that stay awake

With 8 processors, up to three workers of a parallel step can poll for 200 µs for the next step, and the loop for the end of the current one. Two primary nodes with 8 cores each, on an idle machine, in this order:

| Polling | Writes/s | Server CPU, µs, with the warm-up |
|---|---|---|
| No | Unknown: the run had errors, whose text broke the script that printed it | |
| Yes | 351,000 | 52 |
| No | 331,000 | 52 |
| Yes | 357,000 | 52 |

The four nodes used about 17 cores, so the primary nodes were not saturated. One comparison is too few, so the change is not merged. It is the commit ab53879e on the branch `peak-spinning-workers`.
