# The export of removed writes is a pipeline

This analysis is model-labelled.

## Problem

After a consistent promotion on 30 machines with 20,000 shards, `dr promote` exported 7.4 GB in about 170 s. An independent test found that one goroutine did everything in turn. Reading the code and two profiles showed more:

- Each response repeated the promotion record, which has the versions of every affected shard, and each request dialed a new connection.
- A shard with several parts cost a round trip for each, while all other nodes waited.
- `encoding/json` took every line, which was then encrypted into a spool file, decrypted and copied.
- A node read each value with a point read, on the queue that plans removals, and without any pacing.

## Design

Each worker takes a batch of about 2 MiB, reads it from one node, encodes it, and appends it, after the previous batch if it continues a shard. The lines of a shard therefore stay consecutive, and are the same bytes as before. Only the order of the shards differs.

| Question | Options | Choice |
|---|---|---|
| The unit of work | A shard for each worker needs a spool, and leaves a hot shard on one core | Parts. The listing of a node has the part count of each shard |
| `line_count`, `continued` and `previous` depend on other parts | Encode in the sequential stage, or leave a gap | A gap. That stage only copies, encrypts and writes |
| Which replicas may share a shard | Any, but a new leader divides the writes differently, and a replica of an abandoned log may still answer | Those with the same applied term. They also replace each other's unreadable parts |
| A part that no such replica can read, after earlier parts are in an encrypted file | Keep the spool for every byte, or start the file again | Start again, with another source or a version limit. One pass finds all such shards, so damage usually doubles the time. The survey does the same |
| The load on the nodes | A pause for each request, or the budget of backups | That budget: an eighth to a quarter of a processor while the node applies writes. The reads have their own queue, and yield their processor |

A node has at most three requests in flight, because its participant queues only eight. The file's writeback starts as it grows, so the final sync has little left. An interrupted export leaves no file under its name, and starts again, as before.

## Measurements

`dr reconcile removed` on one machine, with four surviving nodes, 2,000 shards and 500,000 removed writes of 1,000 bytes (0.85 GB). The data and the export were on tmpfs. The releases ran alternately, at a load average of 75 to 90 on 18 cores.

| Figure | dc4230ee | Pipeline |
|---|---|---|
| Plain, s | 12.5, 10.4, 11.5 | 4.4, 4.4, 4.5 |
| Encrypted, s | 14.4, 12.7, 10.9 | 4.7, 4.3, 3.9 |
| CPU time of the command, s | 7.9 to 9.6 | 5.4 to 5.7 |
| CPU time of the nodes, s | 7.7 to 9.3 | 4.8 to 6.8 |

Two further removals, at a load average of 108 to 141:

| Removed writes | Figure | dc4230ee | Pipeline |
|---|---|---|---|
| 8,300 of 100 bytes in 64 shards (4 MB) | Plain, s | 0.43, 0.53, 0.47 | 0.24, 0.31, 0.38 |
| | Encrypted, s | 0.33, 0.33, 0.44 | 0.42, 0.33, 0.28 |
| 22,700 of 20 KB in 3 shards (0.6 GB) | Plain, s | 12.0, 10.4, 8.8 | 3.6, 3.5, 2.1 |
| | Encrypted, s | 13.3, 10.9, 7.2 | 4.3, 3.6, 2.7 |
| | Memory of the command, MiB | 85 to 88 | 234 to 275 |

In all these runs the processes mostly waited for a processor, so the times show a ratio and no limit. On one cluster, the old and the new command wrote the same bytes for each of 1,666 shards.

- **The command's changes alone**, against nodes that already omitted the record: 12.2 s before and 3.8 s after, in one run.
- **The scan of a part's values** lowered the reading of a part from 62% to 51% of a node's samples. It also requests cold values concurrently, which tmpfs cannot show.
- **`dr reconcile`** shares only the encoder. Its CPU time for 55 MB fell from 4.7 s to 4.4 s, in one run each.

By the CPU time, 7.4 GB take 6 s on eight cores, and the budgets of 15 nodes that apply writes allow them in 8 to 15 s. The disk of the operator's machine must then write 0.5 GB/s. This one wrote 0.32 GB/s.
Neither that size nor a round trip was measured here.

One run had 3,000 writes/s beside an export of 0.59 GB from four nodes, with all processes on the same overloaded cores. The export took 6.6 s instead of 2.2 s, and write p99 was 18.8 ms instead of 9.4 and 11.6 ms.
That is about 17 MiB/s for each node, half of the lowest budget. Whether the load of the machine or an uneven spread of the replicas caused that was not examined.

## Thirty busy nodes

On 30 promoted machines beside 224,000 requests/s, 4.26 GB from 20,000 small shards took 41.9 s. The disk of the command's machine shows that the first 12 s were the wait for the last removal.
The other 30 s gave about 145 MB/s, while that machine had three idle cores and the nodes' lowest budgets add up to 1 GB/s.

So the export waited for responses. A node reads a batch with yields, and then delays the response by its budget, 60 to 90 ms. Sixteen workers used half of the nodes at a time, and none could
continue before all earlier batches had arrived. Some nodes lost half of their time to their hosts.

`TestExportOfSmallShardsUsesAllNodesAndPassesSlowOnes` models 2.8 GB of responses from 30 nodes, in simulated time. A response takes 150 ms, and encoding is free. These latencies are assumed.

| Change | Equal nodes | Three nodes four times slower |
|---|---|---|
| None | 12.8 s | 31.1 s |
| Only two workers for each node, up to 64 | 3.6 s | 14.4 s |
| Only appending a new shard as soon as it arrives | 12.9 s | 17.0 s |
| Only preferring the replica with the fewest unanswered requests | 12.8 s | 31.1 s |
| The first two | 3.6 s | 9.6 s |
| **All three** | 3.6 s | 4.2 s |

The budget of each node is unchanged, and the export still starts after the last removal.

Twelve real nodes on six cores, with 0.55 GB on tmpfs and tests running beside them, showed no gain: 11.7, 13.7 and 10.2 s before, and 12.0, 8.8 and 11.6 s after. The processors were the limit there,
and each run had two probes of the silent site. The command's memory rose from 353 to 372 MiB to 478 to 527 MiB, with 24 workers. The change has not run on 30 machines.

What stands in the way of 250 MB/s for the whole phase: 4.26 GB would have 17 s, of which the removals take 12. Exporting finished shards earlier would compete with them and with the first writes.
Each check for the end of the removals also probes the silent site for 2.25 s. The command needs about 8 s of CPU time for each GB.
