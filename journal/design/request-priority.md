# Writes before other work

## Problem

One legal request stalled the writes of unrelated shards for 3.5 s, because reads and large transactions ran on the shared apply workers.
Reads and writes also shared every queue limit, and the client's throttle.

## Changes

| Change | Result |
|---|---|
| Lookups run on their own workers, during their confirmation | Read p50 at 200,000 operations/s: 1.90, 1.78, 1.83 ms before; 1.32, 1.80, 1.70 ms after, alternately. The target of 0.8 ms is missed |
| A shard with a command of 32 keys moves to an extra apply worker | Other shards go on, but its own writes still stalled for 2.2 s |
| A command reads a large value once, however many conditions name it | Longest stall 18 ms. Ten thousand *different* values of 1 MiB still stall their own shard |
| Scans and large gets share one paced worker | Write p99 is 1.16 times steady beside the largest batch, 1.21 beside scans, 1.30 beside the transaction; one run. That batch now takes 8.5 s |
| Separate limits for reads, in the node and in the client | Under three times the peak of reads, 1,157 writes were still refused |
| At most 32,768 reads, and a separate queue in front of the loop | No failed write. Write p99 is 119 ms against 20, and 19% of the peak of reads is served; one run with one thread for each node |

## Wrong guesses

- "The limiter for writes suits reads." It lets a queue grow by a second of work, which was 300,000 reads.
- "A read waits for its worker." A profile of a leader shows 30% in system calls, 19% in the scheduler and 12% in the lookup. Confirmations
  already share a frame for each iteration of the loop. A minimum interval between those frames is the next thing to try.

## Overload

A closed loop that started on an idle node was sometimes shed for the whole run: its queue was long before the throughput was known.
During the first 2 s the queue must now also still be growing.

Behind a link of 100 Mbit/s, three times the peak caused no mode change and no suspicion in two runs, and the slowest refusal took 18 ms.
With 60 nodes on 16 cores the targets are still missed: 85% of goodput, 71 false suspicions, and a refusal after 1.3 s. No outcome was unknown.
See [Overload](overload.md) for that limit.

## A flood of reads

At three times the peak, the median read took 1.6 and 3.0 s in two runs, although the node's queues hold 0.4 to 0.8 s of reads. The inference, without a direct measurement,
is that the node receives reads no faster than it serves them, so the excess waits in the socket and the client. The client now refuses reads beyond 30,000 in flight at one node.

A limit that follows the latency was rejected: it must stay above the 10,000 gets of one batch, or a client that sends batches is refused for ever once it has been throttled.

That alone served 15 to 26% of the peak. The generator was at fault: it started a goroutine for each 16,000 operations a second, so at 800,000 every processor
submitted reads, and the one that received the answers starved. With five such goroutines, 256,000 reads a second were served against a peak of 248,000; the run just after it, without that change,
served 40,000 of 269,000. The generator then offered only 1.6 times the peak, so `read-flood` records the offered rate. The machine's load average was 85.

Two runs of the scenario then served only 67 and 57%, with the leaders at 70% of a core. The guess that the recorder's full queue blocked the receiver was wrong: pausing the generators for it changed nothing.
The one process spent 11 us on each operation, which suggests contention. The scenario now takes the peak and the flood from four processes. With 4 nodes of one thread, they offered 1,256,000 reads a second,
and 489,000 were served against a peak of 456,000. No write failed, but their p99 was 224 ms against 14: the node still accepts 32,768 reads, whose work delays writes on a single thread.

With 8 nodes on 16 cores, four processes offered only the peak, so the scenario now gives the servers an eighth of the cores and requires refusals. Three runs each, in thousands of reads a second:

| Peak measured | Peak | Flood, beside 2,000 mixed operations a second | Share |
|---|---|---|---|
| Without that load | 678, 578, 502 | 563, 464, 479 | 83, 80, 95% |
| Beside that load, as the scenario now does | 463, 363, 401 | 531, 541, 526 | 115, 149, 131% |

The first row charges the writes' share of four cores to the flood. The second is the easier test, and a closed loop of 8,192 understates the capacity. The writes' p99 was 74 to 87 ms, against 5 to 18.
