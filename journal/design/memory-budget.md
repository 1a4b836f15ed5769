# One budget for the buffers of clients

A node had 256 MiB for large requests and responses. Feeds, exports, streams, scans and most gRPC responses were outside it, and took a node to 1.4 to 3.5 times its documented memory, or had no bound.

## The budget

`core/membudget` replaces the semaphore, which could neither be overdrawn nor say how much is free.

| User | Rule |
|---|---|
| A request or a read's response | It is refused if it does not fit |
| The response of a call with an effect | It overdraws, because a refusal would hide the outcome. The next calls of its connection are refused instead |
| A feed or an export | It has a *share*. All shares aim at half of the budget, and stop growing at three quarters. The largest may grow until they have seven eighths, or 16 feeds could each wait with half a window |

A fixed sixteenth for each feed was rejected by arithmetic: one second of the reference load needs more than that, and a lone feed would be slower for nothing.

The charges alone left a node at 577 to 582 MiB of 592, because the collector's headroom came on top. While a share is open or over 16 MiB is charged, that headroom is now lower. Small writes charge nothing, so they keep it.

## Sorting the changes of a shard

| Option | Result |
|---|---|
| Sort runs in temporary files | Not built. It needs disk space, which a backup of a nearly full node lacks |
| Scan the data and the undo records in key order | Not built. It reads the whole shard, and would have to derive the epochs a second way |
| Read the changes in passes, and keep the lowest keys of each | The work is quadratic beyond one buffer, but a pass only compares two keys for most changes |
| That, with a map of strings in 96 MiB | With 20 million keys in one shard, the passes were half of the CPU time of the export, which took 499 s on a loaded machine. The node reached 619 MiB of 592, after 539 from the load alone |
| That, with one array of keys and a hash set of indexes in 64 MiB (chosen) | 380 s for 20 million keys. The peak was 501 MiB with 12 million, and 650 MiB with 20 million, probably because the collector's headroom returned after the sort. With that headroom limited for the whole export, the peak was 561 MiB, and the export took 557 s |

## The feed

A transaction waits for its parts, and a record does not name the other shards. The reader must therefore see the head of every shard.

- A value that exceeds the limit of its page is the only unbounded part of that head. Beyond the buffer it is dropped, and read again by its position and its index in the page. That needs no new message, so it works with nodes of version 5.
- Spilling to a file would put values on the disks of proxies.
- A page can end within a record. Shards took turns, so each had most of a large record in memory, uncounted. The rest of a large record now comes first.
- Parts of many small values defeat both rules, because every shard finished its part. Beyond the buffer, a large part now waits until all parts of its transaction have begun.

The last rule needed three corrections, each found by the peak of a test with 16 MiB:

| Wrong guess | Effect |
|---|---|
| The few shards that are not parked can have long pages | Each began a further large part. The peak reached the limit |
| Smaller rounds waste less | By itself it was worse, because each round gave those shards another long page |
| Any transaction whose parts have begun can be read | Those behind a held one were held too, and starved it. Without them the peak is 10 to 11 MiB, in 20 of 20 runs |

What remains is charged, and fails a forwarded feed as `overloaded` if it exceeds seven eighths of the budget: partial transactions, which only the end of a window reveals, and one sum for each counter.
The sums had no limit before, so a server now refuses a window that it passed by exceeding its memory.

Sixteen feeds of one large window each needed 11 to 16 MB, which is more than the shares have together. A reader whose held parts fill its buffer before it has delivered anything now discards the window, and waits until at most three other shares hold memory.
Stalled consumers hold memory too, so one waiter starts after each 10 s without an admission, and an admission lasts a minute. On a loaded machine:

| Option | 16 feeds of one window at one node |
|---|---|
| No budget | All finished in 36 s, with 5,954 MiB |
| Shares, without the retained values of delivered changes | 2 finished in 60 s, with 621 MiB. One feed alone took 4 s, and four took 14 s |
| That, with admission (chosen) | All finished in 32 s with 634 MiB, and in a second run in 31 s with 701 MiB |

The documented 552 MiB is still missed, and a [soft limit of the runtime](../bugs/feeds-after-large-writes-exceed-node-memory.md) was reverted. The live heap was 364 MB, of which the readers had about half. The collector's limit assumes 64 MiB outside the cache and the buffers, but the write buffers alone had that much. The peak of 701 MiB had a live heap of only 298 MB, and is unexplained. With 30,000 transfers, all 16 finished in 6 s, with 630 MiB.

On 6,000 shards, the command line read three backlogs three times with each binary, alternately, on a loaded machine. Its CPU time in seconds:

| Backlog | Before | After |
|---|---|---|
| 212,000 puts of 256 bytes | 0.73, 0.71, 0.76 | 0.67, 0.65, 0.65 |
| 99,000 changes of transfers | 1.54, 1.56, 1.54 | 1.67, 1.51, 1.64 |
| 37,000 puts of 8,000 bytes | 1.15, 0.95, 1.10 | 1.09, 1.04, 1.09 |

### Slow consumers

A slow consumer holds its part of such a window for minutes, and it has that part before its first change shows its speed.

| Option | Result |
|---|---|
| Only omit slow consumers from the slots | Not run. Fourteen parts of 11 to 16 MB fill the three quarters that all shares may have |
| End a slow feed as `overloaded` when another lacks memory | Not built. Consumers that reconnect would end each other, and 16 moderately slow ones would fail where they had finished |
| Slow consumers *pin* at most half of the budget. A further one keeps only the IDs that it has delivered, waits, and reads the window again (chosen) | Two fast feeds took [11 to 28 s](../runs/memory-budget-at-larger-sizes.md), where they had not finished in 130 s |

With four slots beside the pinned half, the readers of a test with 32 MiB waited for each other until they failed. A higher limit for the largest of them did not help by itself. The slots now divide the memory that is not pinned.
A suspended reader first [retries without a pin](../bugs/paused-fast-consumer-stays-suspended.md).
A window is not suspended after 65,536 changes, so a consumer that becomes slow later pins its memory beyond that half. Slow consumers that start together with a fast one still delay it by a few seconds each.

## Replicas

With 100,000 replicas, a node's live heap was 420 to 525 MB: 1.4 KB for each shard's two records, 0.6 to 0.8 KB for its replica and Raft group, and 1 KB more for a leader. No client causes that memory, and none of it is a buffer.
The manual's formula has a term for it instead, which gives 943 MiB for that node. Its peak was 636 to 832 MiB, and 873 MiB in a consistent promotion.
