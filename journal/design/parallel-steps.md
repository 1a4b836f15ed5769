# Several threads in a node

## Problem

A node's loop ran on one thread. At the peak (4 nodes, 20,000 shards, 256 bytes, 32 cores) the two leaders' threads were saturated, and the machine used 14 cores.
The thread's profile was flat, and its largest item was cache misses on the replicas (`write-path.md`). The target was 600,000 writes/s at 40 µs of CPU each.

## Roofline

| Resource | Available | Used per write | Limit in writes/s |
|---|---|---|---|
| One thread for each loop | | About 5.5 µs on a primary node | 180,000 |
| The serial part of a loop, with parallel steps | | 1.0 to 1.4 µs (shared machine) | 700,000 or more |
| One flush at a time in each node: seal, sort and encode 45%, Pebble 55% | | A fifth of the servers' CPU, so about 3.5 µs in each node, and the syncs | About 280,000 |
| Disk bytes | About 1.05 GB/s | 3.5 KB in a run of 13 s; about 3.05 KB without the filling of new log segments | 300,000 to 340,000 |
| CPU | 32 cores | 70 µs in the servers, 10 µs in the load generator | 400,000 |

The limits of the serial part and of the flush are computed from profiles. That the flush is the present limit is an inference: the peak uses 19 cores, and more writes
in flight do not raise it.

Four replicas write each value twice, which is at least 2.5 KB with keys and request IDs. So 600,000 writes/s need 1.5 GB/s, and no arrangement of threads reaches
that on this disk. Dragonboat's figure has three replicas and no state on disk.

## Options

| Option | Judgment |
|---|---|
| Independent loops, with frames addressed to a partition, and acknowledged barriers for state IDs, fences and epochs | Not built, although it was the plan. Each call from the node to its replicas would become a message. A header's state ID and log sequence would have to hold for all loops, and the epoch machine, catch-up and range repair would each need a protocol between them. Sharing syncs and frames at low load adds two hand-offs to each write |
| **One loop that forks and joins** | Chosen. Every join is the barrier, so no invariant has a new interleaving. The log batch and the frames are shared as before, and a small group of inputs never leaves its thread |

The price is Amdahl's law: splitting, merging and responding stay serial. That limit is more than twice those of the flush and the disk.

- **Only steady replication runs in parallel.** Making elections and membership steps thread-safe would gain nothing at the peak, and every later change to them
  would risk a race. They are postponed to the serial part.
- **Stripes exist only during a step.** Between steps there is one dirty list, one watch list and one outbox for each peer, so no other code changed. The count
  follows the size of the step, and needs no setting, negotiation or stored value.
- **The caller takes stripes too.** The processors are often busy with apply workers and compactions, and the loop then does the work itself instead of waiting.

## Safety

The simulation draws a limit of 1, 2, 4 or 8 stripes at each start of a process, a count for each step, and the order of the stripes. Its environment panics if a
stripe uses it. `TestParallelStepsAreIndependent` runs a seed with real goroutines as well, and requires the same digest; CI runs it under the race detector.
It passed 40 seeds there. With the stripes changed to share their count of waiting leaders, the detector fails it.

The first seeds found an error in the harness. It took the last entry after a request for that of the write, but a step flushes the replica, which can append a pin.

## Results

`DURATION=13s bench/targets.sh`, three alternating runs on a machine of their own. Its host withheld CPU in some, and the reference run varied more between runs
than between builds.

| Build | Peak, thousand writes/s | Peak CPU per write | 200 shards, thousand writes/s |
|---|---|---|---|
| Before (9a39f01) | 156, 170, 183 | 81, 75, 70 µs | 256, 283, 303 |
| Parallel steps alone (66f5244) | 190, 233, 239 | 87, 76, 75 µs | 255, 306, 289 |

| 305dc54, on another machine | Peak, thousand writes/s | Peak CPU per write | Reference CPU per write | Reference p99 |
|---|---|---|---|---|
| `ChooseParallelism` returns 1 | 187, 177, 162 | 66, 62, 69 µs | 301, 253, 272 µs | 131, 35, 98 ms |
| Unchanged | 233, 233, 203 | 70, 73, 82 µs | 242, 255, 275 µs | 35, 57, 71 ms |

In that series 200 shards gave 283, 256 and 239 thousand writes/s, so 20,000 shards reach 82 to 91% of that. With 40,960 writes in flight instead of 16,384
the peak was 231, 216 and 183 thousand. Six nodes of four cores each, one of them dead, were offered 60,000 conditional writes/s. They completed 59,800, 58,000 and
55,800 with no error, at a p99 of 234, 769 and 1,236 ms.

| Change, alone (shared machine) | Figures | Kept |
|---|---|---|
| Stripes decode the messages, which get a size of one or two bytes; a goroutine writes frames above 64 KiB | Serial time of both leaders in 6 s: 3.2, 3.2 to 2.3, 2.5 s, at the same or a higher rate | Yes |
| With that, prefetching of entry data, and a fast path for short varints | `BenchmarkReplication`: 20.3, 20.3, 20.8 to 18.5, 19.5, 19.7 µs | Yes |
| Prefetching of each group's configuration | Not measured. `FindMember` was 4% of a leader's loop after membership changes | Yes |
| `PREFETCHT0` in assembly, pipelined four inputs apart, instead of loads | 15.8, 17.4, 17.6 to 16.2, 16.5, 16.9 µs | No |
| `PREFETCHW`, or `PREFETCHT1` | 15.5, 16.8, 17.8 and 16.6, 17.6, 18.9 µs | No |
| No prefetching | 25.7, 25.7, 26.7 µs | No |
| Huge pages for the heap, by `madvise`, with the assembly | 13.8, 13.8, 15.3 µs | No: a page fault can then wait for the kernel's compaction |

Prefetch instructions were a wrong guess. They were to overlap the misses with other work, but the time stayed in the prefetching. A write touches its replicas
about twelve times, with 10 to 22 cache lines each, and that number or the TLB misses decide, not the latency of one miss.

## Not built

| Idea | Reason |
|---|---|
| Encoding a segment on several threads | At most 19% of the flush. Reserving records in a Pebble batch is serial and takes the page faults, and `SetRepr` reads the whole batch again |
| Encoding one segment while Pebble flushes the previous one | It would nearly halve the flush's serial time, but needs another segment of memory, and the disk's limit is only a fifth higher |
| Writing each value once, with the log as its store | The only way past the disk's limit. It changes the format of the data directory |
