# One prompt voter, and a hedge

## Problem

On 2-core machines write p99 was 22 ms in sync and 44 to 63 ms in async, although async needs no other site. There were three causes.

| Evidence | Cause |
|---|---|
| A primary node sent 1,590 Raft frames and 550 pure ACKs a second in async, against 1,040 and 165 in sync | A commit waited for the shard's other primary voter. A leader has four such partners, so a round was four frames, syncs and answers |
| With one noisy machine among eight, 0.2% of the writes spent over 15 ms in a node in sync, and 3.3% in async | All partners of that machine waited for it. Their third voters got the entries 40 ms later |
| In a profile of such a machine, dials took 5% of the CPU in async, and the tick's visits 3% | Each stalled lane dialed ten times a second. Each write caused a visit, only to update the shard's lag |

## Least segments

`bench/node-costs.py` counts them by kind. This is what a primary node must send each second for 2,000 writes from 66 connections, with R rounds and a scatter width of 4.

| Kind | Sync | Async with four prompt partners | Async with one prompt voter |
|---|---|---|---|
| Responses | 2,000 | 2,000 | 2,000 |
| Entries for the prompt voters | R | 4R | R |
| Answers as a prompt voter | 0 | 4R | R |
| Lazy frames, 25 for each peer | 200 | 200 | 100 |
| Heartbeats, and the ACKs of the 60% that get no reply within TCP's 40 ms | 160 | 210 | 110 |
| Sum for R = 200 | 2,560 | 4,010 | 2,610 |

Each read adds two frames. The responses are three quarters of the least sum, so no change among the servers can halve a node's segments.

## Options

| Option | Judgment |
|---|---|
| Each node leads shards with only one or two of its partners | Not built. A dead node's leaderships would go to one or two nodes instead of four, and existing clusters would have to move leaders |
| All nodes start their rounds together | Not built. It saves syncs, but no frame |
| Two nodes host each other's third voters, and alternate frames that carry both entries and answers | Not built. It saves R frames and R syncs, but is stop-and-wait: a write waits for one and a half round trips, and each delay counts twice |
| **All third voters of a leader are on one node, which is the prompt voter** | Async then has the shape of sync |

The price is a longer failover for the shards with a write in the last 40 ms. Their log-only voter has the longest log, so it wins and hands over. It now does that on the acknowledgment of
its successor, instead of at the next tick. Those writes are on the leader's and the third voter's disks only, which the commit rule has always allowed.

The prompt voter is chosen by counting the shards in which each peer votes, not by asking the placement. That also gives one frame in a site of three nodes, where each peer is a partner
for some shards and the third voter for the others.

**The hedge** asks the lazy voter for an entry that is later than 90% of the recent ones. A fixed multiple of the mean would let a leader that is itself slow hedge most rounds, and add to its
own load. A quantile cannot help if the prompt voter is always slow, so a voter whose round trip and sync take 1.5 times those of the other, plus 2 ms, is passed over.

**Rounds** were three syncs apart for each frame. That cost latency where CPU is spare. They are now at least three syncs and one round trip apart, because a round trip inside a site is
mostly the wait for a processor.

**Read confirmations** took the waiting lazy entries with them, and their frame made the receiver sync and answer at once. The frame is now lazy unless one of its entries is urgent.
Nodes of cluster version 2 would answer the read lazily too, so that starts with version 3.

**Dials** slow down to one a second after 5 s of silence. Any new connection resets them all, so the first of a node's twenty dials that crosses a healed link starts the others.
