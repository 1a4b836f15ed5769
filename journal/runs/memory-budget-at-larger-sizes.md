# The memory budget at larger sizes

These are all runs, on real processes with two processors each. Other work loaded the 32 cores with 70 to 260 runnable threads, so the times are only rough.
No node had a hard memory limit. Each figure is the peak resident memory (`VmHWM`) in MiB, so no run shows that a node survives such a limit.
The runs named "Final" had the soft limit too. It was [later reverted](../bugs/feeds-after-large-writes-exceed-node-memory.md), so the peaks of the released node can be higher.

## The reproductions of the memory bugs

Each ran once, with the runtime's soft limit. The threshold was the manual's formula, without the margins of the original reproductions.

| Case | Size, and that of the original | Peak | Budget |
|---|---|---|---|
| 16 forwarded feeds of 2 MB/s | A backlog of 1,200 transactions, of 300 | 441 | 592 |
| 16 consumers of a backlog | 600 MB, of 250 | 431 | 532 |
| An incremental backup of one shard | 10.2 million keys, of 5 | 485 | 592 |
| Unread responses of `ListShards` | 66,000 calls on 20,000 shards, of 8,000 on 8,192 | 562 | 592, without the term for replicas |
| Unordered scans | 320 clients, of 32 | 465 | 592 |
| 100,000 replicas | 500,000 writes, of 100,000 | 924 | 943 |
| 100,000 replicas, and 16 feeds | New. Nine feeds were refused as `overloaded` | **1,098** | 943 |
| The same, with a soft limit that includes the term for replicas | Nine were refused, and the others got 2 MB instead of 40 | **1,374** | 943 |

In the last run every node exceeded its earlier peak, also those without a feed. Probably the collector starved the forwarding node, which then lost its leaderships. That limit was not kept, and
the case is a known issue (`TestKnownIssueFeedsBesideManyReplicasExceedNodeMemory`).

Only the scans ran at ten times their size. The largest transactions, restores and promotions did not run.

## Sixteen fast feeds of one large window

The window has 170 MB of multi-tag transactions on 3,000 shards, and the budget is 552.

| Binary | Peak | The last feed ended after | CPU time of the node |
|---|---|---|---|
| Before | 585 | 45 s | 52 s |
| With the first version of the suspension | 599 | Four had not at the limit of 60 s | Not measured |
| That, with the soft limit | 500 | 55 s | 57 s |
| Final | 506 | 62 s | 57 s |
| Final, with 30,000 transfers instead | 545 | 13 s | 13 s |

## Two fast feeds beside 14 consumers of 300 KB/s

The same window, on 2,000 shards. The fast feeds start 4 s after the others.

| Binary | The fast feeds took | Peak |
|---|---|---|
| Before | Neither had finished after 130 s | 523 |
| With the first version of the suspension | 21 and 22 s | 557 |
| Final | 16 and 19 s, and in a later read 11 and 19 s. All 14 slow consumers then read each change once | 505 |
| Final, a second run | 16 and 28 s | 507 |
| Final, without slow consumers | 7 and 7 s | 496 |
