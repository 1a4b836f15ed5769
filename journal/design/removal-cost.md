# The cost of a removal

## Problem

On 30 promoted machines, the [first write came 16.5 s after the fence](../bugs/promotion-scans-all-request-ids.md), and the last refusal after over 63 s. The limit is 3.3 s.

A tenth of that case ran on three nodes: 2,000 shards, 10.6 million request IDs, and 529,000 removed payments and transfers, with a hot account. The site was lost in a real
catch-up, and its disks were copied, so that each binary promoted the same state. The machine had a load average of 25 to 200 on 32 cores, so the CPU times count, and they vary with that load too.

| Part | CPU time before | After |
|---|---|---|
| Scans of request IDs | 7.4 s | 0.8 s |
| Commit records of the stored transfers | 3.4 s | 0.6 s |
| Looking up the removed values | 3.7 s | 2.4 s |
| Planning the restorations | 3.1 s | 1.0 s |
| Applying the steps, on both replicas | 6.4 s | 2.8 s |
| The survey | 2.0 s, on one thread of each node | 2.1 s, on eight |

The second column is from another fill of the same size, because the first had no epochs in its tables. Each change affects one row, so the rows are its gain by itself.

## Finding the removed request IDs

| Option | Judgment |
|---|---|
| Skip the periods before the target | Existed in one of the two scans. A period lasts 11 minutes, so it gains nothing in this case |
| An index by epoch, or the ID in the list of changes | Not built. A further record, or 30 more bytes, for every write of the last hour. Data of version 5 would still need the scan |
| Derive them from the archive | Not built. A replica need not have those entries |
| Decode only the epoch of each record | Built. The scans then took 1.8 s in a profile of the first 5 of 8 s. Still linear in all IDs |
| **The highest epoch of each block, in the table's index** | Chosen, together with the previous one. Undo records had that mechanism, so the format is unchanged |

Runs are in the order of their flushes, so most have no removed ID and cost one block. A merged run costs at most one block for each removed ID. The write buffer is scanned whole.
A table of version 5 has no epochs, and is scanned whole until its IDs expire. Computing the epoch took 37 ns on the busy machine, for each record of a flush or a merge.

Skipping a block can expose an older record of the same key. Only an undo or a salvage lets a lower epoch replace a higher one, so a scan from before `HistoryStart` skips nothing.

## The other reads

- The commit records are read once, instead of one page of 256 KiB for each epoch.
- A view keeps the last block of each run for its point reads, and a step looks its values up in key order. Most of their time was a `pread` and a checksum for each key.
- A key without an undo record needs no lookup unless an earlier change has restored it. The planner keeps up to 131,072 hashes for that, and then looks every key up.

## The survey

It read 32 MiB with their values, and encoded them, before it learned that the export had to follow the plan. It now asks for the size of the keys first, and then reads one shard.
A count of zero would tell the status that nothing was removed.

The first estimate was the number of removed entries, which needs no read. But one entry has the steps of many transfers, so with 400,000 removed parts the survey still took 3.9 s.
With the keys it took 0.9 s.

## Threads

There were three planning lanes, of which one took every removal of several steps. There are now two for each apply worker, up to eight, and the shards with the most request IDs start first.
The first version gave all but one lane to long removals, and `TestShortRemovalPassesLongOnes` failed. This change was not timed by itself, because the machine had no idle core.

## Retries

On six machines, nodes sent 9.4 million refusals for 0.8 million failed requests, and their event loops were 90 to 96% occupied. The Go client already waits within a request's
deadline. But it sent each probe of a locked shard to three replicas, up to 40 times a second.

| Option | Judgment |
|---|---|
| Hold the requests at the locked leader | Not built. It needs a second bounded queue, with its own handling of leader changes, and all requests still start together at the unlock |
| **The leader names itself in the refusal. The client then probes only that node, every 200 ms** | Chosen. An earlier client no longer follows that refusal with another attempt at once |

In that run, the shards with a third voter never outnumbered the unlocked ones, so their joining was left alone.

## The probe

`dr promote` waited 2 s for silent endpoints, and 2 s more for the other silent nodes that it learned of. Both waits now overlap, and take 2.25 s.

The fence has just waited that long for the same site, so the promotion first probes for 250 ms. That suffices if the fence is at most a minute old, neither has reached a primary node, every secondary node
answers with a current disk, and none knows of a switchover. The fence must also have no evidence from the operator, which a late primary node [could refute](../bugs/short-probe-misses-refutation.md).
Otherwise a primary node may be a witness, or the only evidence of a conflicting promotion, and the whole probe follows.

With a paused primary site of twelve real nodes and a fence without evidence, the probe took 0.25 s, and all phases until the start of the generation 0.76 s. For the run on 30 machines
that would give 2.8 s for the fence and 2.9 s for the promotion, before any shard has removed its writes. So 6 s until the first write is not shown, and a fence with evidence misses it.
The fence's own 2 s are the only wait for a slow primary node. The survey's 1.4 s there were not examined. It reads the removed keys of every shard, which took 0.28 s for an eighth as many here.

## Result

`BenchmarkBusyCluster`: four promoted nodes, 1,000 shards, 6 million request IDs, and 265,000 writes after the snapshot. The data was in memory, and the nodes shared 12 cores on a
machine with a load average of 148 to 208. The binaries ran alternately. The export was that of the release in both.

| From the start of `dr promote` | dc4230ee | After |
|---|---|---|
| The first shard serves | 5.1, 3.4 and 2.4 s | 0.64, 0.61 and 0.63 s |
| Half of them | 14.2, 9.8 and 6.1 s | 3.0, 2.7 and 2.3 s |
| The last | 28.7, 16.2 and 10.5 s | 5.2, 4.9 and 3.9 s |
| CPU time of the site until then | 37.9, 33.8 and 28.2 s | 14.4, 16.6 and 14.0 s |
| Peak memory of a node | 482, 471 and 483 MiB | 492, 482 and 464 MiB |

## What remains

- One shard is planned by one thread, at about 12 µs for each removed part of a transfer. 40% of that is the second pass over the commit records, which could run beside the first.
  A hot account with 300,000 removed transfers therefore needs about 4 s.
- A removal that finds all eight planners in use discards its first step, and repeats it later.
- The requests that have waited for the promotion arrive together, so a busy cluster refuses some as `overloaded` until it has served that backlog.
