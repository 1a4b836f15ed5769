# The archive: a copy, or references into the log

## Problem

During an outage each checkpoint copies the entries that the secondary site lacks through the write buffer, on the leader, its partner and the third voter.
The log now retains the same bytes, and the engine can refer to them by address. Should the archive?

## Calculation

Nothing here was measured except the last paragraph. A primary node logs 6,000 entries/s of 700 bytes in async, and leads a third of them. A two-hour outage leaves it
30 GB of log, of which it must send 10 GB in 10 minutes.

| | Copy in shard order | References |
|---|---|---|
| Extra disk writes | 4.2 MB/s | About 0.1 MB/s |
| Extra disk space after two hours | 30 GB | None, but the cleaner must keep every segment, or copy whole entries |
| Reads of the catch-up | 18 MB/s, in runs of about 130 KB for each shard and checkpoint | 24,000 scattered reads/s. With 4 KiB blocks that is 100 MB/s, from a log that exceeds the page cache |

References move the cost from the outage, where it can be spread over hours, to the catch-up, which is twelve times as dense and already the worst phase.
Reading the log in order and sending all shards at once would avoid the seeks. It would replace the transfer of one shard, which resumes from any replica at any entry, by one
stream for each pair of nodes.

## Decision

The copy stays. Its harm was its burst, not its size: 200 MB within 4 s, and therefore three or four flushes. [background-scheduler.md](background-scheduler.md) spreads it.
In a profile of a primary node in async, all flushes together were 2.8% of the processor time.
