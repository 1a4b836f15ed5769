# One budget for the buffers of clients

A node had 256 MiB for large requests and responses. Feeds, exports, streams, scans and most gRPC responses were outside it, and took a node to 1.4 to 3.5 times its documented memory, or had no bound.

## The budget

`core/membudget` replaces the semaphore, which could neither be overdrawn nor say how much is free.

| User | Rule |
|---|---|
| A request or a read's response | It is refused if it does not fit |
| The response of a call with an effect | It overdraws, because a refusal would hide the outcome. The next calls of its connection are refused instead |
| A feed or an export | It has a *share*. All shares aim at half of the budget, and stop growing at three quarters. The largest may use all of it, or 16 feeds could each wait with half a window |

A fixed sixteenth for each feed was rejected by arithmetic: one second of the reference load needs more than that, and a lone feed would be slower for nothing.

The charges alone left a node at 577 to 582 MiB of 592, because the collector's headroom came on top. While over 16 MiB is charged, that headroom is now lower. Small writes charge nothing, so they keep it.

## Sorting the changes of a shard

| Option | Result |
|---|---|
| Sort runs in temporary files | Not built. It needs disk space, which a backup of a nearly full node lacks |
| Scan the data and the undo records in key order | Not built. It reads the whole shard, and would have to derive the epochs a second way |
| Read the changes in passes, and keep the lowest keys of each (chosen) | 96 MiB holds about 700,000 keys. The work is quadratic beyond that, but a pass only compares two keys for most changes |

## The feed

A transaction waits for its parts, and a record does not name the other shards. The reader must therefore see the head of every shard.

- A value that exceeds the limit of its page is the only unbounded part of that head. Beyond the buffer it is dropped, and read again by its position and its index in the page. That needs no new message, so it works with nodes of version 5.
- Spilling to a file would put values on the disks of proxies.
- A page can end within a record. Shards took turns, so each had most of a large record in memory, uncounted. The rest of a large record now comes first.

What remains is charged, and fails a forwarded feed as `overloaded` if it exceeds the whole budget: the keys and small values of waiting transactions, and one sum for each counter.

## Replicas

With 100,000 replicas, a node's live heap was 420 to 525 MB: 1.4 KB for each shard's two records, 0.6 to 0.8 KB for its replica and Raft group, and 1 KB more for a leader. No client causes that memory, and none of it is a buffer.
The manual's formula has a term for it instead.
