# The stalls of a cut and of a drop

## Problem

A cut stalled writes for 4.3 s, and a drop of 3 s for up to 4.6 s. Neither can be below 3.0 s, because the drop must not change the mode.

## The cut

`async_after` had to cover the drop, the reconnection, and the age of the last lease request, which is up to 250 ms.

| Option | Judgment |
|---|---|
| Request a lease every 50 ms | Each is a log write on every secondary node, and a round of the controllers |
| **Also wait for `async_after` of silence of the secondary controllers** | Chosen. They already send at every tick. Waiting longer than the lease is always safe, and the extra wait is capped at 250 ms, in case only the storage nodes are dead |

The default is then 3.25 s. One frame of any secondary storage node within those 250 ms starts the drain period, so a lost packet on one connection decides nothing.

## The drop

Peers became reachable 120 to 250 ms after the link had returned. Four waits added up, and were changed together:

| Wait | Change |
|---|---|
| All dials of a process started in one tick, and repeated together every 100 ms | Each interval is drawn from 50 to 150 ms |
| The first connection restarted the other dials at the next tick | It does so at once |
| The controller leader committed an attachment at its next tick | It decides at once |
| A heartbeat that completed the handshake was not answered within 10 ms of the previous one | It is always answered |

## Measurements

`bench/link-stalls.sh --rate 60000 --connections 2000`: 60 nodes and 20,000 shards on one idle machine with 32 cores, three alternating runs. No write failed, and no drop changed the mode.
Other tenants delayed the first run of each commit.

| Stall in ms | f9047694 | 649580bc |
|---|---|---|
| Cut | 4,346; 4,415; 4,239 | 3,518; 3,512; 3,391 |
| Four drops of 3 s | 3,850 to 4,870; 3,772 to 4,030; 3,693 to 3,809 | 3,797 to 4,133; 3,811 to 3,828; 3,682 to 3,801 |
| A silent node, 7 s after the last drop | 908; 716; 737 | 772; 678; 651 |

The drop did not improve at that load. With 8 nodes at 2,000 writes/s on a busy machine it took 3,281 to 3,463 ms before, and 3,271 to 3,408 ms with the first three changes. So about 0.5 s of the
reference run's figure grows with the load: 180,000 writes cross the link twice, and two secondary replicas store them, on cores that all 60 nodes and the link emulator share. That has not been profiled.
Sending each write across the link once is the next step.

With [one copy on the link](relay.md), 8 nodes on 8 cores at 16,000 writes/s on tmpfs stalled for 3,232 to 3,316 ms at three drops, against 3,242 to 3,426 ms before. That is one run each.

The silent node had the timeout of 600 ms. The backlog of a drop counts as an overload, which suspends the fast timeout for 5 s, and the node fell silent 4 s after the link's return. In those runs of 8 nodes, a silent
secondary node stalled writes for 654 and 574 ms at that time, and a primary one for 391 and 305 ms ten seconds later. A hold of 1 s after a failure was written but not kept: the same announcement keeps the nodes that are
still applying that backlog from being suspected, and no run of 60 nodes has checked it. The script now measures the silent node first.

`DROP_COUNT=100 LOSS_PERCENT=1`, once, with 8 nodes, TLS, 1,000 shards and 500 writes/s, on a machine with a load average near 90: no drop changed the mode, and no write failed. The stalls were
3,070 to 3,963 ms, with a median of 3,266. The silent node, measured first, stalled writes for 312 ms, and the cut for 3,289 ms.
