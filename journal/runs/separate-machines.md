# First runs on separate machines

Until now every measurement came from one machine. These runs used virtual machines on shared hosts, whose traffic passes through tunnels on their own
cores: 11 machines for the lifecycle and power loss, and 70 for throughput and catch-up. The figures are in docs/using/performance.md. This file has what the
runs found that one machine had not.

## What worked the first time

The TLS deployment, growth, drain, rolling restart, backup and restore had no failed write and stayed in sync. Power loss of either site and of both lost
nothing. The manual lacked the rolling restart, and the steps for a machine without systemd or without a controller. The systemd units were not exercised.

## What failed

| Symptom | Cause | Change | Afterwards |
|---|---|---|---|
| With 41,000 writes in flight, two partners declared each other unreachable 12 times in 8 s. Shards stalled for 10 s, and goodput fell from 400,000 to 12,000 writes/s | Overload on a 2-core node looked like a failure, and the failover doubled the partner's load | 9361b5d | The same load: 415,000 writes/s, refusals instead of timeouts, and no failover |
| A node with a 1 GiB cache had 2.7 GB resident | Without cgo, as in the release archive, Pebble's cache is in the Go heap, and the collector doubled it | 57bcdd4 | 1.57 GB with a full cache |
| Catch-up used 195 of 750 MB/s for its whole duration | Write p99 was already above the limit before the heal, from compactions. The throttle blamed catch-up and stayed at its floor | c71fba8 | Not isolated: the second run (705 MB/s) also had twice the cores and a high baseline |
| `twinkv verify` had not finished 178 GB after 10 minutes, with most nodes idle | Placement gives consecutive shards the same four nodes, and a round took consecutive shards | Random order (b134e35) | 5,760 shards in 140 s on the same data, which is about 8 minutes for all; 80 GB on 4-core nodes in 144 s |
| None; found by reading the code after the previous row | A backup read from the same two nodes for a long run of shards | Random order (76bc2ab) | Not measured |
| Ten clients that read back at once left keys unread | The read-back did not retry a get that was refused as overloaded | It repeats them with fewer in flight | Unit test only |

With four nodes every shard is on the same nodes, and with tiny shards a round ends at once, which is why the local tests showed neither of the last two.

## Packets cost more than writes

At 180,000 writes/s a 2-core primary machine spent 0.5 cores in twinkv and about 0.9 in the tunnel and interrupts. A secondary machine, which gets the same
data in batches, spent 0.2 there. The difference is the clients' packets, about one each way per write.

| 180,000 writes/s | p50 | p99 |
|---|---|---|
| 2 cores, 2,100 connections | 13 to 15 ms | 87 to 93 ms |
| 2 cores, 300 connections, same commit | 9 ms | 42 ms |
| 4 cores, 2,100 connections, later commit | 8 ms | 21 ms |

A real network card is cheaper than a tunnel, so nothing was changed for this.

## The stall after a restart

One of five restarts of a killed primary node stalled its shards for 2.4 s. A later series had two of five, at 1.2 and 1.5 s, and 735 refused writes.

The first guess was that the node took its shards back while it was still applying its log. That was wrong: the clients' timelines put the stall within
100 ms of the node's return, 5 s before any hand-back, and it hit the partner's shards too. One machine showed only 73 ms at the same load, but 0.3 to 1.1 s
at fifteen times the load.

Flow control was per shard, and only a backlog for the other site was paced. After 15 s the partner therefore sent 42 MB for 1,333 shards at once, ahead of its
writes and heartbeats. We infer that it then lost its leaderships to the node that had just returned, which logged an overload 1.2 s after its start.

A member now pulls a backlog above 4 KiB if the other members can commit without it. Four 4-core machines at 4,000 writes/s, the node down for 15 s, both
builds on both sets of machines:

| | Longest write in each of eight restarts | Longest write at the kills |
|---|---|---|
| Before | 1,483, 1,440, 1,047, 900, 574 and 535 ms; twice below 70 ms | 345 to 425 ms |
| After | 72 ms; seven times below 70 ms | 353 to 445 ms |

## Deadlines on a saturated machine

With five nodes on each 2-core machine, the independent check saw two gRPC calls end after 10.7 s, although their deadline was 9 s. Both expired just after
a partition had healed, when a local status request also took 1.4 s. We have no profile; CPU starvation is likely, and a sleeping `io_submit` is possible.
No timer works without a processor, so the change is slack: forwarded requests now end at 8.1 s. The Go client keeps 9 s, because its longest call was 9.5 s
and it has to outlast a promotion.

The repeated check passed, but with eight calls at 10.13 s, inside its tolerance: the same machine was 2.0 s late. The slack absorbs the stall and does not remove it.

A profile of that fault then confirmed the starvation. For about 2 s after the heal the machine has no idle time. The tunnel and the host take up to half of it, and each
node gets 0.2 cores. A third of a node's time is TLS, because its forwarder reconnects to the other nodes while they reconnect to it. Runnable goroutines
wait up to 0.63 s, and an answer needs several of them in turn. Sampling the threads ten times a second found none asleep in `io_submit`.

Commit 5312d5b let only one stream handshake compute at a time, so that other goroutines would not queue behind all of them. The slowest `/healthz` after each of four heals
went from 0.47 to 0.63 s to 0.39 to 0.64 s, which is no gain, and it was removed. Fewer or cheaper handshakes would have to come from forwarding over the
peer connections, or from session resumption. The next check's longest forwarded call was 9.3 s, by chance rather than through a change.

## Still open

- Write p99 during unthrottled catch-up was 2.3 and 1.6 times that of quiet sync in two runs. Each run's own baseline, taken after a bulk load, was higher than
  either, which would have made the ratio look met. A pause of 60 s is not enough for the compactions to end.
- Scale-out from 12 to 60 nodes was 89%, 104% and 80% of linear on three sets of machines, so one run does not settle it.
  A script error gave a fourth series 8,190, 4,095 and 2,730 writes in flight for each primary node, so it says nothing about scaling. It did show that
  a closed loop far beyond the peak stalls single shards through refusals, for up to 8.8 s on 12 nodes.
- `twinkv verify` reads only 30 to 50 MB/s a node. The likely cause is that a shard's values are spread over many blob files, and read one at a time.

## One site left: every run

60 storage machines, 20,000 shards and 60,000 writes/s. The schedule cuts the link at 25 s, takes the power from one node at 45 s and from another with
its controller at 105 s, and heals at 130 s. A restart also deletes the node's watermark, as a reboot would.

| Commit, cores | Steady p99 | Protected after | Stalls at the power losses | What went wrong |
|---|---|---|---|---|
| 9cbd688, 2 | 34 to 45 ms | 8.5 s | 0.77 and 1.2 s | 1.95 s when the first node took its roles back. At the heal, 1.5 s and 1,547 refusals |
| ae09c7f, 4 | 23 to 26 ms | 16.5 s | 0.38 and 0.75 s | Slow nodes handed over midway, and each successor restarted the 5 s timer. 1.7 s when a slow node handed over to a restarted one |
| acc033f, 4 | 21 to 22 ms | 11 s | 0.31 and 0.69 s | p99 was still 33 to 38 ms 20 s after sync had returned. We did not find out why |

None of these faults had appeared on one machine. They came from features that were each right alone: real machines differ in speed, so the
detection of slow nodes is active in every other scenario.

- A profile of the first build with snapshots had 35% of a primary node's CPU in the recording of history. On the same 2-core machines, p99 was 27 ms
  against 18 ms for dd09ec1, in one run each.
- On 2 cores the tunnels take as much CPU as the node. Such runs measure the tunnels, so the later ones use 4.
- The rolling restart was to end with a wiped node that restarts. Our script started it before its port was free, so it stayed down and its replicas were
  rebuilt elsewhere. The refill of an empty disk in the only site has run only on 12 nodes.
- The rejoin's link bytes are the sum of the TCP counters of the promoted site's sockets to the other site. A connection that closed meanwhile is not counted.
- Filling the stores with 220,000 writes/s of 2 KiB had a p99 of 410 ms, and 44,000 refusals in its second half. That is the ageing which the
  short runs hide.

## Scatter width 4, with conditional writes

The run of f28903a used `payment-lifecycle` after 9.5 million writes, beside the independent check. It overlapped its faults more than the earlier ones did.

- Steady p99 was 34 ms just after the fill and 24 ms later. In one site it was 31 to 48 ms, and 40 to 73 ms after the promotion. It also stayed near 55 ms for a minute of rebalancing.
- With a node down, a cut started the one-site repair while all other shards added third voters. A few shards stalled for up to 7.2 s (`third-voter.md`). With that fix, one rerun had no write above 0.32 s after async began.
- A partition of 3 s stopped traffic for 3.5 s, and async began 0.5 s after the shards had resumed. An earlier run stayed in sync; the margin is under a second.
- The promotion took 8.4 s from the power loss, against 3.6 s with an arbiter. The stages were not timed.
- `twinkv snapshot create` took 125 to 399 ms during that rebalancing, and 78 to 110 ms on a settled cluster.
- One machine stayed slow for minutes, in two clusters. That showed the repair which never finished (`repair.md`), and a leadership that returned during a cut.

Six 8-core machines could not lose one at 60,000 writes/s: 83,500 writes were refused in 30 s. The two survivors then hold all 20,000 shards each, and add 13,333 third voters.
We took no profile, and a seed sweep may have shared the hosts.
