# The national run

## Question

Do 120 separate 4-core nodes with 40,000 shards hold 500,000 conditional writes/s through a node failure, three link drops, a long cut with another failure, and the loss of the primary site?
One machine cannot answer that: its 32 cores are saturated by about 500,000 plain writes/s on 8 nodes, with no room for a fault, and 120 nodes batch far less.
The smallest cluster that answers it is that one, with 16 client machines of 8 cores.

## First run

78d99af3's code, before each write crossed the link once. The sites had the network's own round trip of 2 to 3.3 ms. The hosts withheld 0.4 of each machine's 4 cores on average and up to 3 for
single machines, and tunnels took another core. A partition needed 0.8 to 1.9 s to reach or leave all machines, so the drops of 3 s lasted from 2.5 to 4 s.

| Phase | Write p99, median second | Longest write | Failed |
|---|---|---|---|
| Sync | 59 to 80 ms | 2.3 s | 0 |
| A node is killed, and restarted | 80 to 129 ms | 2.1 s | 0 |
| Three drops; the third started async | | 5.9, 6.2 and 3.6 s | 32,597, 3,767 and 0 |
| The cut of 120 s, with another node killed | 52 to 215 ms | 4.0 s at the cut; 10.2 s at one client | 3,613, all at that client |
| Catch-up, unfinished after 130 s | 63 to 169 ms | 6.2 s | 6,086 at one node that had lost 3 cores |
| The primary site is killed, and promoted 3 s later | The full rate 10 s after the kill | 13.7 s | 409,395 |

The rate was 500,000 writes/s throughout. A primary used 0.76 cores in sync and 0.93 in async, and a secondary 0.4 to 0.6.

- The refusals after the drops came from nodes with spare CPU, 0.6 s after their peers had returned. The limiter now ignores the queue's growth for 3 s after a stall.
- I first blamed the slow catch-up on the two copies of each write. But a lagging shard crosses once, and 50 GB need 105 s of what 400 MB/s of new writes leave of the budget's 875.
- The site was lost in sync-recover, so the promotion reported the loss of states 5 and 6. The checker counted 11,036 keys whose write was dropped, as it must. I read two of them.
- After the promotion, most failures lasted as long as one node had only 1 to 1.5 cores.

## Second run

d72c37b4, with the relay, on other machines: some had an older processor, and the least round trip was 3 ms instead of 2. So the two runs do not compare. Three primary nodes lost 1.3 to 1.8 cores
to their hosts, and one client machine fell 7 s behind its schedule.

| Phase | Result |
|---|---|
| Transfers from one client, before the other load, 12 s each | 50,000/s: p50 41 ms, p99 254 ms, no failure. 100,000/s: 60,265/s completed, and 279,432 failed. Every balance was right |
| Sync, the first 70 s | p50 31 to 42 ms, p99 270 to 530 ms. About 4,000 writes/s failed |
| Three drops | The first two started async, and the third fell into it |
| The cut | p99 88 to 320 ms. Of the 1.4 million failures from 120 to 300 s, 1.26 million were at the late client |
| Catch-up | p99 74 to 200 ms. After 135 s the secondary snapshot was 13 s old |
| The primary site is killed in sync-recover | **`dr promote` took 83 s**, and the load had ended by then. No answer was wrong |

The transfers had made the consistent promotion the default. It removed 13 s of writes, 4.3 million keys, and wrote their export of 5.4 GB in 79 s before any shard served. No shard was large, so nothing
deferred that export. The total size [now defers it too](../design/removed-writes.md#many-small-shards). That has not run at this scale.

Three nodes with a third of their cores withheld fail writes for the whole run, because no leadership moves for good from a node that is slow without being overloaded all the time. That is a guess from the
counters and the logs.
