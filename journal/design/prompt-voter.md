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

## Results

"New" is 924fd8f before its last rebase, and "old" is 1cd1ebb. `bench/modes.sh` on a quiet machine, three alternating runs: p99 in ms, and server CPU per write in µs.

| | Sync | Async | Catch-up |
|---|---|---|---|
| Old | 8.2, 5.3, 5.5; 309, 279, 279 | 2.5, 2.5, 2.6; 369, 341, 357 | 6.9, 5.5, 6.3; 742, 588, 563 |
| New | 4.7, 5.6, 5.5; 227, 209, 225 | 2.8, 3.0, 3.0; 242, 236, 245 | 5.2, 6.9, 6.4; 422, 430, 428 |

On 8 + 8 machines, p99 in sync and async was 24 and 24 ms against the old 28 and 55. With the machines exchanged it was 24 and 35 against 21 and 47. A primary machine sent
15,100 segments a second in sync and 14,900 in async, with those of its tunnels. Its node still used 0.37 and 0.46 cores. The changes were not measured singly.

One run of `bench/node-costs.py --nodes 10` for each version, on a shared machine with fast syncs. Each figure is for one primary node and one second, beside about 2,000 responses.

| | Raft frames and their pure ACKs | Syncs | Context switches |
|---|---|---|---|
| Sync: old, 32492d4 | 1,378 and 1,100 | 727 and 635 | 8,247 and 2,729 |
| Async | 3,802 and 1,805 | 1,748 and 1,328 | 12,361 and 4,808 |
| Async with a dead node | 4,144 and 1,510 | 2,128 and 762 | 14,496 and 4,797 |

So where round trips are short, async still costs a primary node more than sync, at less than half the latency. When both modes ran at about 200 rounds a second, each sent 605 frames.

## The reference run

The target of 130 µs a write is missed. Single runs of 10 s on a quiet machine:

| Variant | Server CPU per write | p99 | Kept |
|---|---|---|---|
| New | 168 µs; 183 under `perf` | 22 and 26 ms | |
| Rounds up to 8 ms apart | 164 | 20 | No: within the noise, and deferred reads wait longer |
| A lazy delay of 80 ms | 161 | 21 | No: twice as many shards would fail over through a log-only leader |
| Inline applies of up to 64 entries | 174 | 25 | No |
| All three | 154 | 27 | No |

The profile is flat. In µs per write: page faults 28, Raft and ticks 31, client sockets 27, peer sockets 22, the scheduler 22, applies 18, the log 14, flushes 10. The faults are the
heap's first growth, and ended after 30 s in a longer run.

## The switch to async

**The stall at a cut** was 4.26 and 4.37 s on 8 + 8 machines. The controller decided at the first tick after the leases, up to 50 ms late. Then each node applied 8,000 writes in one task
for each worker, and answered them together. The decision now has its own deadline, and the oldest eighth of the writes has its own tasks.
With 10 nodes on four cores of a shared machine, the stall went from 4.16, 4.18 and 4.15 s to 4.00, 4.03 and 3.95 s in alternating runs. Only the second build had profile-guided optimization.

**A second stall of 0.6 to 1.1 s** followed 5 s later in two of three runs. A third voter is suspended until its image is flushed. One host now has all of a leader's, so
one flush released a backlog of 5 to 8 MB. At those moments the leaders' heaps grew by 20 to 90 MB, and single iterations took 90 to 280 ms. A host now resumes them over 1.6 s.
The first guess was a log sync that waited for the flush. One machine does not reproduce the stall, so the cause is inferred from counters.

## Errors on the way

- **A routine leader missed the end of its third voter's copy.** That arrives as an ordinary acknowledgment, which no longer caused a visit.
- **A slow node got its leaderships back.** A transfer no longer waits for lazy frames, and so overtook the heartbeat that announces the slowness. That heartbeat now goes first.
- **Parallel steps did not hedge**, to spare a saturated node. The simulation draws such steps at random, so its test depended on the seed. The number of unfinished writes now decides.
