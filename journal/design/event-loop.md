# One event loop for all sockets

## Problem

At the reference load a write cost 230 µs of server CPU, of which sockets and the Go runtime were 55% (`write-path.md`). Async cost more than sync, although it has
half the replicas. The targets were 130 µs in both modes and half the TCP segments, at the same p99.

Unless a table says otherwise, figures are from a sixth of the reference run (10 nodes, 3,333 shards, 10,000 writes/s, 333 connections), over 6 s of a new cluster. The
machine was overloaded by other work, with a load average of 50 to 90 on 32 cores. The variants of one row ran at the same time, so only their ratio means anything.
CPU and context switches are those of the storage nodes.

## Roofline

A primary node leads 2,000 writes/s from 66 connections, and starts R rounds a second, each with frames to k peers. k is 1 in sync, and up to the scatter width of 4 in async.

| Per second, for one primary and one secondary node | Least | Sync, R = 250 | Async, R = 200 |
|---|---|---|---|
| Segments that the primary sends | 2,000 responses; R frames in sync, 2kR in async; about 400 lazy frames and heartbeats | 2,650 | 3,700 |
| Syncs on the commit path | 2R in sync, (1 + k)R in async | 500 | 1,000 |
| Wake-ups | One for each round, frame and sync, and about 600 for the lazy frames and heartbeats | 1,850 | 3,000 |
| Measured before: segments | | 2,700 to 3,200 | 4,100 to 5,000 |
| Measured before: context switches | | 4,200 to 7,400 | 6,700 to 9,800 |

**Half the segments is impossible.** Two writes rarely share a connection and a round, so the responses alone are two thirds. With `payment-lifecycle`, one primary sent
1,918 responses, 978 Raft frames and 106 control frames a second, and 268 pure ACKs. The 18,000 of the runs on separate machines are a counter of the whole machine,
whose network is a tunnel. Wake-ups were the item with room: three times the least.

## Design

| Decision | Alternative | Reason |
|---|---|---|
| Our epoll set is one descriptor in Go's poller | A locked thread that blocks in `epoll_wait` | By reading the runtime: an ordinary system call wakes its monitor thread, and a raw one is preempted every 10 ms |
| Readers are coroutines (`iter.Pull`) | Parsers as state machines | TLS, the frame readers and the session stay blocking code, which in-process pipes need anyway. A coroutine can also move to another thread when its connection is busy |
| A socket leaves Go's poller after its handshake | Own the socket from `accept` | Handshakes must work during the replay of the log, before the loop runs |
| Connections with few reads are in a second epoll set, which wakes nothing between rounds | Separate connections for reads | No change to the protocol, and released clients gain too |
| Small applies and gets are coroutines too. The engine calls a hook before it waits | Predict from the filters that no read is needed | The hook is exact: a read from the page cache stays inline |
| The log keeps its goroutine | Submit its AIO from the loop | `io_submit` can block on a hung file system, and must not stop the heartbeats. That goroutine mostly runs on the loop's thread already |

## Results

| Change | CPU µs per write | Context switches per write | Write p50 ms | Kept |
|---|---|---|---|---|
| The loop, deferred connections and inline responses, in sync | 203 to 167 | 2.8 to 1.8 | 7.5 to 7.6 | Yes |
| The same in async | 259 to 234 | 3.4 to 2.7 | 3.2 to 3.8 | |
| With the round's interval times its frames, in async; four apply workers | 297 to 208 | 4.9 to 2.5 | 3.6 to 6.1 | Yes |
| Both, in sync, on the engine that writes each value once | 246 to 191 | 3.0 to 1.8 | 17.3 to 18.0 | |
| Inline applies, alone | 191 to 181 | 1.8 to 1.4 | 18.0 to 18.2 | Yes |
| Lazy frames and applies up to 5 ms early, on a wake-up that happens anyway, alone | 173 to 169 | 1.60 to 1.52 | 8.3 to 8.3 | Yes |
| Everything that is kept, in async | 238 to 159 | 3.4 to 1.4 | 8.3 to 9.9 | |
| In async, a follower syncs in its own next round, alone | 159 to 147 | 1.43 to 1.17 | 9.9 to 11.9 | No: p99 44 to 54 ms |
| Deferred connections are read in every iteration, alone; `payment-lifecycle` | 182, 198 to 192, 210 | 1.75 to 1.85 | Unchanged | No, although read p50 fell by 1.3 ms |

Deferral has a price: the 5% of reads in `payment-lifecycle` share their connections with writes, and their p50 went from 1.2 to 2.8 ms. Longer rounds in async trade median
latency, which stays below that of sync, for packets and syncs.

At the peak (4 nodes, 20,000 shards, 256 bytes), the tick's visits took 4.2% of the CPU on the loop's own goroutine. With a countdown in place of a visit after each write, they
take 2.8%. Writes took 113 ms in those runs, so many countdowns expired. `BenchmarkReplication` could not separate the two from noise. The rest of that profile is flat.

## Quiet machines

The overloaded machine hid a cost in latency. The first build kept rounds a round trip apart, up to 2 ms, and ran up to 64 entries or 32 gets inline at any rate. The rows above
from the third on have those settings. `bench/modes.sh`, three alternating runs, as write p99 in ms and server CPU in µs:

| | Sync | Async | Catch-up | Read p50 at 200,000 operations/s |
|---|---|---|---|---|
| 1cd1ebb | 5.1 to 6.0; 290 | 2.7 to 3.4; 345 | 6.5 to 7.9; 658 | 1.23 to 1.41 ms |
| The new engine and scheduler, without this loop | 4.9 to 5.5; 298 | 2.6 to 3.2; 312 | 5.7 to 6.3; 552 | |
| The first build | 7.1 to 8.2; 181 | 4.2 to 5.2; 225 | 7.9 to 8.9; 422 | 1.77 to 2.03 ms |

On 8 + 8 machines of two cores, one run each, p99 in sync, async and catch-up went from 13.6, 28.9 and 59 ms to 16.6, 21.7 and 27 to 45 ms. CPU in sync and async went from 289 and 272 µs
to 236 and 212. A primary's own sockets sent 3,700 segments/s in sync and 4,200 in async.

That is a clear gain on small machines, and a loss of latency where CPU is spare. So the round trip no longer spaces the rounds, applies are inline up to 16 entries, and gets up to
32 in a tick. Another three alternating runs, of a build that also has later changes to the catch-up and the clients:

| | Sync | Async | Catch-up | Read p50 at 200,000 operations/s |
|---|---|---|---|---|
| 1cd1ebb | 6.0 to 9.4; 290 | 2.5 to 3.0; 369 | 6.2 to 7.0; 669 | 1.2 to 2.2 ms |
| The final settings | 5.6 to 6.0; 221 to 257 | 3.9 to 4.2; 230 | 8.1 to 8.9; 453 | 1.5 to 1.7 ms |

The targets for CPU, segments and read latency are missed. With spare CPU, p99 is higher in async and in a catch-up, where a round has several frames.

## Errors on the way

- **A round was judged by the clock.** Deferred writes are read just after the round's start, so they were assigned to the next one, and p50 rose by 2 ms. A round is now pending
  until its frames are sent.
- **Rounds a whole measured round trip apart.** Heartbeats take 4 ms or more on a busy machine, and p50 rose by 1.1 ms.
- **Large responses waited for the end of the iteration.** Under the race detector, 40 gets of 1 MiB then timed out. A buffer above 8 KiB now wakes its goroutine at once.
- **The first growth of the write buffer ran inline.** Clearing it took about 65 ms, under the buffer's mutex. It now calls the hook and releases the mutex.
- **The hooked reader bypassed the types that wrap an engine.** The tests of salvage found that. A batch now uses it only during an inline task.

## Not built

| Idea | Reason |
|---|---|
| Heartbeats inside Raft frames | They are 5% of the segments and 2% of the CPU. Their own connection is what keeps a full one from looking like a failure |
| Commit indexes on other frames | They already join the next frame to that peer, and wait 40 ms for one |
| One prompt partner for each leader in async | Each shard has only one other voter in the site, so that is a scatter width of 1 |
