# Where the time goes

The main job on commit dc4230ee: 60 separate machines with 4 cores, 20,000 shards, and 8 client machines with 8 cores and 2,000 connections. The load is `payment-lifecycle`, open loop.
60,000 writes/s is the required peak, and 250,000 is the national run's load for each node. Each case ran once, on a plain `go build`. Packet filters made the faults, and every machine was sampled twice a second.

The machines were uneven: their hosts withheld 4 to 25% of the servers' CPU time on average, and up to 71% on one. The median round trip was 2.1 ms, and the median `fdatasync` 0.13 ms.
Every answer at 60,000 writes/s was checked and read back. The other runs checked answers or values only. The disaster's payments were read back, and only writes of a reported state were missing; its transfers were not verified.

| Case | Took | Limit, and how it is counted | Half, 90% and last machine | Why the last were last |
|---|---|---|---|---|
| A write in sync, 60,000/s | p50 9 to 13 ms, p99 25 to 57 ms | 4.3 ms: two round trips and a sync | | The leader's share is 3 to 4 ms. The rest is on the way and at the clients, which lost 21 to 30% of their CPU time |
| The same at 250,000/s | p50 18 to 45 ms, p99 102 to 337 ms | 4.3 ms | | The leader's share is 7 to 14 ms. One node refused 14,298 writes |
| A cut, until async | Stall 3.4 s; 3.5 s at 250,000/s | 3.25 s, the lease | All within one sample | No tail |
| A drop of 3 s, twice | Stall 3.5 and 3.6 s; **7.2** and 4.5 s at 250,000/s | 3.1 s; 3.6 s: the drop, and its backlog over the link | | Not traced. That commit [sends a backlog repeatedly](../bugs/backlog-of-drop-crosses-link-twice.md) |
| A node goes silent | Stall 1.5 s; 1.7 s | 0.31 s, the detection | | Not traced. Without a fault, the longest write took 0.1 to 0.7 s; 0.3 to 3.3 s |
| From the heal to sync, after a cut of 60 s | **44.5 s** for 3.8 GB | 10 s, `recover_after`. The bytes need 4.6 s of the link's budget | 16, 35.5, 43.5 s | Waiting: the last nodes received 4 MB/s, one of them with 93% of its CPU available. That is the pacer's floor |
| The same at 250,000/s | **75 s** for 20.3 GB | 31 s of what writes leave of the budget | 36, 67, 74 s | Probably the same |
| Two nodes lose up to 70% of their CPU, 250,000/s | **Stalls of 10.6 to 14.7 s; 56,963 refusals** | No refusal: the primary site was 37 to 40% idle | | A slower machine kept or took back its leaderships. One's count changed 21 times in 12 minutes |
| The primary site dies 40 s into a catch-up, at 200,000 writes and 24,000 transfers a second. From the fence to the first write | **16.5 s** | 3.3 s: a probe of 2 s, and 28 µs on 120 cores for each of 5.6 million dropped writes | 16.5, 17, 18 s | All waited 10.7 s for the survey of the removal |
| From that fence to the last refusal | **Over 63 s; 6.9 million requests failed** | The same | 38, 59.5, over 63 s | The consistent point was 28 s old, so much was undone. Two of the last three machines had lost 40 to 60% of their CPU |
| The export of the removed writes | 7.4 GB; `dr promote` ended after **182 s** | 15 s at 0.5 GB/s | | One goroutine |
| Offered 380,000, 570,000 and 810,000 writes/s | 378,000, 559,000 and 694,000 succeeded | Not computed | | At the first two rates, nearly all refusals came from two starved machines |

The share of each machine's CPU time, as a mean of the site. Network tunnels count as sending. The disk column is the share of time with a request in flight.

| Phase | Site | Computing | System calls | Sending | Withheld | Idle | Disk busy |
|---|---|---|---|---|---|---|---|
| Sync, 60,000/s | Primary | 5% | 4% | 15% | 13% | 63% | 11% |
| | Secondary | 3% | 3% | 7% | 8% | 79% | 12% |
| Its catch-up, up to the 90% | Primary | 7% | 5% | 17% | 16% | 55% | 17% |
| | Secondary | 5% | 4% | 9% | 17% | 65% | 13% |
| Catch-up, 250,000/s | Primary | 15% | 10% | 23% | 13% | 38% | 22% |
| | Secondary | 10% | 6% | 9% | 16% | 59% | 14% |
| The promotion's survey | Promoted | 7% | 6% | 17% | 18% | 52% | 13% |
| Its first 10 s of writes | Promoted | 33% | 15% | 24% | 12% | 16% | 20% |

**The machines mostly waited, and the tail is one slow machine or one throttled source.** The mode switch is at its limit. So the work is on coordination, not on the CPU time of a write.
The queues and pacers were not sampled: the causes come from the code, and from one-machine reproductions of the slow node, the throttled catch-up and the slow promotion.
