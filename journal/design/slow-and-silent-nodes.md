# Slow and silent nodes

## Problem

With 80 ms of delay on one primary machine, write p99 stayed at 171 ms. Its peers rated it as degraded, but only a leader moves its own
leadership, and it saw all its peers as equally slow. A silent node stalled its shards for 0.7 s: 600 ms in the servers, 650 ms in the client.

## A slow node

A late heartbeat does not show which end caused it. Late heartbeats with *different* peers have only one node in common, so each node counts
those about itself, and compares the count with the recent peaks of its site. One pause is one episode. Delay, loss, a slow disk and a lack of
CPU all repeat, so one rule covers them. A mean round trip would not: 5% of loss adds about 10 ms to it.

| Rule | Result |
|---|---|
| 4 episodes in 2.5 s, and 3 times the site's peak | Passed the simulation with scatter width 2. The default width gives a node three peers, and too few samples |
| 4 in 5 s | Missed real packet loss on a busy host. On 60 two-core machines it gave 4 false verdicts in 8 minutes, partly at 150,000 writes/s |
| Twice the site's peak | Still missed the loss: p99 6.6 times steady. That fault covered only the node's listening port |
| **8 in 5 s, and a delay above 60 ms counts twice** | Found delay, loss on all ports and starvation in both sites, with one verdict each. Not yet run on separate machines |

The same 60 machines logged 1,019 degradations by the older pairwise rule, which believed a single slow sync. It now needs 2 s without
interruption. The simulation also showed that a node's own pause made a *peer* slow in its average, so one sample now moves that average by a bounded step.

At a closed-loop peak on four nodes, a saturated leader called itself slow in three of three runs, and throughput halved. A node with 4,096 unfinished
writes now keeps its roles, and no node hands over to one that is saturated or sheds load. No leader moved in four further runs.

Loss is found statistically. An earlier rule needed more than 3 s in about a third of the simulated runs, so its test allows 8 s.
A slow leader hands over only within its site: a leader in the other site would wait for the same node.

## A silent node

A pause of 200 ms can begin just before a heartbeat is due, so 300 ms of silence is normal, and 310 ms is the least timeout without more
heartbeats. It applies only while another peer is heard, neither node has a record of late heartbeats, and it has not been wrong about that peer in the last minute.
A failed link or site therefore keeps the 600 ms that the order of its events depends on.

| Change | Stall |
|---|---|
| 310 ms, checked at the 50 ms tick | Up to 356 ms, simulated |
| A tick at the expiry; the client pings after 50 ms and gives up after 275 ms | 326 ms for a primary node and 266 ms for a secondary one, at the reference rate on one machine, one run |

Heartbeats every 50 ms would save 50 ms more, and double their cost in an idle cluster. That was not built.

## Clients and a handover

On 8 separate machines with 8 clients, a delayed node declared itself slow within 1 s, but p99 stayed at 95 to 105 ms for 10 s. A handover changes no layout,
so each client paid a round trip to the slow node for each of its 667 shards. `slow-network` delays only the link, and the scenarios had one client, so none showed it.

| Option | Judgment |
|---|---|
| The controller publishes the handover in the shard map | Not built: it adds a report, a consensus round and a fetch, perhaps from the slow node |
| The first redirect moves all presumed leaders once | Not built: transfers are paced, so shards that move later would be learned one by one again |
| **After a redirect, first attempts go to the other primary voter, until that refuses one at least 1 s after the last redirect** | No protocol change, and a wrong guess costs one hop to a healthy node. `slow-packet-loss` with 8 clients: p99 1.54 times steady against 3.55, one concurrent pair on a busy machine |

Simulated time until the verdict for 5% loss of sent frames, with 20 seeds for each site: a median of 4.6 s with three peers; with four nodes in a site and
scatter width 4, 1.9 to 2.2 s, and at most 3.6 s. Delay takes 0.9 to 1.2 s with either.

Three other findings of that run:

- Spikes of 200 ms were blamed on a CPU profile. They began 8 s before it and ended 6 s before its end, and two profiles on one machine changed nothing. Their cause is unknown.
- The slowest writes beside a delayed secondary node (560 ms) began as the delay was installed and ended together, before any role moved. The simulation's longest is 95 ms.
  That suggests a TCP retransmission timeout, which is not confirmed.
- A starved CPU on a primary node raised p99 from 13 to 25 ms with no verdict, which needs delays above 20 ms. Seconds without a fault reached 24 ms in the same run,
  so we kept that margin.

## Faults in sequence

One run on 8 + 8 separate machines, at 16,000 payment writes/s, injected a fault every 40 s. Steady p99 was 15 to 17 ms, and no write failed.

| Fault | Verdict after | p99 in each second, ms |
|---|---|---|
| 80 ms of delay, primary node | 1.1 s | 209, 239, 117, 17 |
| 80 ms of delay, secondary node | 0.9 s | 105, 119, 15 |
| 5% loss, primary node | 1.9 s | 16, 154, 20 |
| A disk with 50 operations/s, primary node | 1.9 s | 31, 42, 98, 20 |

Each node had one verdict, and the write p99 shows no wait for it afterwards. But a silent node, 40 s after the loss began, stalled a write for 686 ms.
Every earlier test of the stall had started from a cluster with no history. There were three causes:

| Evidence | Cause | Change | Simulated stall |
|---|---|---|---|
| Eight peers logged the fast timeout. The other two were those that had been delayed, until 100 s and 60 s before | A peak of about 40 episodes fell by one in 10 s, and the fast timeout needs fewer than 12 | The peak drops to the site's when the verdict ends. Without a verdict, its excess over 12 halves every 10 s | 439 to 624 ms, then under 350 |
| The clients whose longest writes under the loss took 998 and 376 ms saw 686 and 678 ms. The third, with 289 ms, saw 518 | One abandoned connection gave all nodes 650 ms for a minute | The backoff is per node, and applies to all after a second node | 671 ms, then at most 317 |
| Writes took 360 ms even with the fast timeout. A test through the router gave 362 to 368 ms for 6 of 20 seeds | The secondary voter wins with the longer log, but has dropped applied entries from memory. It asked the other voter to pull them in a lazy frame | That request is immediate until the leader's first commit | At most 324 ms in 20 seeds |

The stale peak had a second effect: a leader whose only partner had recently been slow could not reach twice that peak, and kept its leaderships.
The client's probe order was the first guess for the third row. A trace showed that it found the leader within 4 ms of the election.

Not changed:

- A node that was paused for over 210 ms sees a gap in the heartbeats of all its peers, and gives each 600 ms for a minute. A failure in that time stalled a
  write for 430 ms in the simulation. The same rule protects nodes that share a busy host, and its removal was not measured there.
- Until a slow node has handed over, snapshot rounds can hold the responses of all leaders for up to 50 ms and then fail. Afterwards a poll ends without that node.

## Busy machines

| Evidence from the logs of separate machines | Cause | Change |
|---|---|---|
| The peers of a silent node suspected it up to 135 ms apart, and the stall was 0.44 s | Probably the extension: a tick that is 60 ms late adds 140 ms, although 310 ms already cover a pause of 200 | The fast timeout omits the first 200 ms of the extension |
| A third of the peers of a killed node suspected it 170 to 260 ms after the others | A refusal acted at once only between nodes without late heartbeats | Lateness no longer matters after a refusal. The end of a control connection starts a dial, and a refusal a tick |

With 10 nodes on a shared machine, a paused node then stalled writes for 321, 318, 324 and 387 ms, and a killed one in async for 242 ms. On 8 + 8 machines a kill took 0.44 s.

A failure just after a heartbeat still needs 310 ms, an election and a client's backoff, which can exceed 0.35 s. Counting every frame as a sign of life would save 55 ms under load. It was
not built: single iterations took 280 ms on those machines, and each would then cause a failover.
