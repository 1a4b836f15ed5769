# Overload

## Problem

The `overload` scenario passed, but without one refusal. Its generator was one process among 67 on the same cores, so it fell 15 s behind
its schedule and never offered more than the servers accepted. With half of the cores reserved for it, the cluster collapsed. Separately, a
closed loop of 32,768 operations on 4 nodes got 2 million refusals.

Three queues must not be refused: the one behind a cut link, the backlog after it, and the constant queue of a closed loop.

## Steps

60 nodes on 5 cores, three times the closed-loop peak (35,000 to 50,000 writes/s), one run each on a shared machine. The steps are cumulative.

| Change | Goodput of peak | Unknown outcomes | False suspicions | Left sync |
|---|---|---|---|---|
| Shed after 1 s of windows whose fastest request is slow | 13% | 955,000 | 2,018 | Yes |
| Shed on the growth of the queue, unless a peer is not steady | 56% | 182,000 | 450 | No |
| Excuse growth only in windows with no completion; require 2,048 more requests | 8% | 1,031,000 | 2,086 | Yes |
| The client limits its attempts in flight after a refusal; a congested voter does not block | 65% | 117,000 | 468 | No |
| Timeouts grow with the scheduling delay; fast requests no longer hide a long queue | 17% | 633,000 | 764 | Yes |
| Only an unreachable peer excuses growth; the client's limit grows instead of expiring (two runs) | 120%, 21% | 0, 399,000 | 32, 841 | No, yes |
| **A starved node excuses nothing, and keeps its limit while nothing completes** (two runs) | **96%, 95%** | **1,303, 1,091** | **62, 108** | **No** |

The collapse is bistable, so single runs say little about each step's own gain. The main cause was found by logging the limiter:
starved nodes saw some peer as not steady all the time, which turned the limiter off. The closed loop now gets no refusal.

## Wrong guesses

- "A window with no completion means that the link is down." Under overload, large batches complete in bursts.
- "Refusals are cheap." Requests arrive one per packet, and reading them took the CPU from the accepted ones.
- A shard counted as blocked after waiting 500 ms, so a saturated 100 Mbit/s link went async at a closed-loop peak.

## Limit

The queue may grow by one second of work before the first refusal, so that a short pause fails no write. A node with a twelfth of a core
then needs over a second for one iteration of its loop, and its peers suspect it.

## Closed loops on a starved machine

A closed loop of 16,384 writes, with four nodes and the generator on one shared core, was refused in most runs. A trace of every window showed why.
A round trip there takes 0.5 to 0.8 s and completes in one burst. The limiter judged after 400 ms, with an estimate of 50 to 500 writes/s for a node that does
9,000. A starved node need not even see its queue still growing. Refused operations restart at once, so the limit then often stayed for the whole run.
We had taken this for a regression, but dd09ec1 does the same; a slower write path only reaches it on a less starved machine.

Each row is nine concurrent runs of 10 s per binary, on rotating cores of a shared machine. A cell has the runs with a refusal, and all refusals.

| Change | dd09ec1 | Before | After |
|---|---|---|---|
| Judge only after 1.4 s while the capacity is unknown | 9; 479,000 | 9; 617,000 | 8; 257,000 |
| Instead, do not count the first second as growth; 2 s of one long queue show the capacity | 9; 544,000 | 9; 479,000 | 3; 103,000 |
| **The same, but 2 s of long queues in total show it** | 7; 388,000 | 6; 375,000 | **2; 58,000** |

The second row caused 11, 0 and 7 false suspicions in `overload` (8 nodes on 2 cores) against none before. The third caused none, against 0, 2 and 0.
The cost is a later first refusal: the slowest request of that scenario took 2.8 to 3.1 s instead of 1.3 to 2.6 s. It has not been rerun with 60 nodes.
A closed loop that holds more than a second of one node's work can still be shed: when its window moves to that node, that looks like overload.

## Causes of the false suspicions

Logging the reason of each suspicion, and the parts of each long iteration, showed four causes with 16 nodes on 4 shared cores and with 60 on 16.

| Cause | Change |
|---|---|
| The shared disk stalled, and most nodes reported themselves unhealthy at once: 136 suspicions in one run | The disk timeout grows with the median write time of the site |
| A secondary node reported a stall for 65 ms, probably because one apply task held over 3 s of work | Each committed storage batch restarts that timeout |
| Refusing the queued writes took up to 0.5 s of one iteration | The queue in front of the loop refuses on arrival |
| A follower paused for 310 ms before it had announced an extension | No fast detection beside an overloaded node |

The first three together, with 60 nodes and 20,000 shards on an otherwise idle machine, alternately. They were not measured singly.

| | Goodput of peak | False suspicions | Slowest refusal | Unknown outcomes |
|---|---|---|---|---|
| Before | 113, 127, 115% | 271, 0, 0 | 3.3, 0.7, 3.6 s | 4,597, 0, 0 |
| After | 89, 105, 112% | 0, 0, 1 | 0.7, 2.1, 0.5 s | None |

The peak is that of a closed loop of 8,192 operations, whose batches are smaller. In these runs only writes were refused on arrival, and queued ones again when the limit fell.
A read could wait behind 32,768 others and then be refused. The queue now limits reads too, and holds what it has admitted.

That last step has not run with 60 nodes. With 16 nodes on 4 cores that other programs also used, three runs had 10, 8 and 38 suspicions, mostly echo timeouts,
and a slowest refusal of 0.5 to 4.8 s. Heartbeats still wait for a whole iteration of the loop at both ends. Delivering them between inputs is the next thing to try.

## A window in front of the limiter

With the faster storage engine, `overload --nodes 60 --shards 20000 --workload reference --duration 6s` collapsed on an idle machine, and one run of three left sync.
The limiter deliberately waits for 1.4 s or more, and the node started every write of that time: three seconds of work or more. A closed loop at the peak also uses all of
the CPU and causes no suspicion. The difference is the amount of running work, which sets the length of a loop iteration at the leader and at its followers.

The node now makes any load look like a closed loop. It runs the completions of 250 ms, at least 1,024, and the excess waits in the queue in front of the loop. The limiter counts
both, so it refuses at the same moment as before. A fixed window would let the writes of one blocked peer exclude all others, and would cap the rate on a slow link. So there is none
during a failover, and it doubles every 100 ms while the ticks are on time.

| Change, cumulative | Machine | Goodput of peak | False suspicions | Unknown outcomes | Slowest refusal | Generator's delay |
|---|---|---|---|---|---|---|
| Before | Idle | 32, 22, 54% | 601, 278, 24 | 44,156, 86,094, 8,446 | 7.2, 5.0, 1.2 s | 3.2, 5.2, 2.6 s |
| The window | Load average 70 to 130 | 78, 61% | 0, 18 | None | 1.9, 0.4 s | 10, 7 s |
| Four generator processes | Load average 80 | 101% | 0 | None | 128 ms | 0.8 s |

In the second row the cluster still completed about its peak in most seconds. The one generator took twice the planned time, so the rate covered work of the warmup that it did not count.
The 18 suspicions were two nodes that reported a stall of the disk, which other programs were using.

With the `mixed` workload on 8 nodes, gets fell to a third of their peak and one took 5.8 s: an iteration started thousands of writes and 256 reads. Starting more reads alone changed nothing (6.1 s),
because the four workers finish 128 each in an iteration. With tasks that also grow with the backlog, the longest request took 1.5 s. That run started a read for two writes and served
nearly all offered gets, so the share is now one for four.

### On an idle machine

The same 60-node command, three runs for each row. No run left sync. The second row's runs were interrupted before the check of their history.

| | Peak, thousand writes/s | Under overload | False suspicions | Unknown outcomes | Slowest refusal after 2 s | Any refusal, from its scheduled time |
|---|---|---|---|---|---|---|
| All of the above | 120, 202, 207 | 117, 129, 131 | 5, 0, 9 | None | 256, 107, 75 ms | 3.2, 0.4, 1.3 s |
| The full disk timeout after 3 s of overload (6779fa6) | 130, 244, 230 | 176, 144, 157; counted as before 128, 108, 124 | 12, 0, 0 | 3,840, 0, 0 | 372, 58, 89 ms | 3.3, 2.9, 2.6 s |

Goodput is now counted by the time of the acknowledgment. The earlier count omitted the backlog of the warmup, although the nodes served it in the measured seconds.
Both first runs had contention on the host. We have no logs of their suspicions; on the busy machine, all were reports of a stalled disk.

The target is missed. The likely cause, not isolated, is that the peak is a burst on an empty store. In one run on the busy machine the closed loop itself fell from 279,000 to 128,000 writes/s within 7 s,
while the one disk took 0.6 to 1.2 GB/s. A second closed loop after the overload would tell. The refusals after 3 s are unexplained; a write that has waited in front of the loop can still
be refused there because the disk is behind.

### Reads and scans

`read-flood` again compares with the peak of reads alone. It served 598,000, 621,000 and 626,000 reads/s against peaks of 567,000, 682,000 and 758,000, so the third run failed.
No write failed, and their p99 was 40 to 44 ms against 4. A leader refuses only 4% of what it receives, and its profile shows no cost of shedding. The 2,000 mixed operations a second
share the servers' four cores, which may be the whole gap; we did not measure their share.

One run each on the busy machine: on five cores, 4 callers completed 17.2 ordered scans a second and 400 callers 15.6, with a longest write of 0.11 s. An ordered scan of 380,000 keys
of 700 bytes on 8 nodes with 20,000 shards took 14.8 s beside 60,000 writes/s, whose p99 was 22 ms, and 1.2 s without them.
