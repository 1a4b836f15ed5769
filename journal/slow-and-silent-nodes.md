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
