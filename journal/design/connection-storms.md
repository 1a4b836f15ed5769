# Connection storms

## Problem

At a switch to async, gets timed out although they need no secondary site. `twinkv chaos client-storm --nodes 4 --tls --rate 500` runs 5,000 clients in one process.
With the earlier client, 161 gets failed at the switch and 44,422 at the heal, one stalled for 35 s, and the process ran out of its 20,000 descriptors.

Reading the client gave six sources. The rates are for 5,000 clients and 30 nodes a site; a TLS handshake costs about 1.5 ms of CPU in all.

| Source | Before | After |
|---|---|---|
| State reports | 150,000 connections for each state ID | 5,030 at once, the others over 11 minutes |
| Redials of a dead node | 100,000 a second | 11,000 a second from 2 s on |
| Shard map fetches while a shard has no leader | 20,000 handshakes a second, doubled every 100 ms while slow | 625 a second, from 8 s on |
| The new shard map after a promotion | 5,000 to 10,000 handshakes | None |
| A node that pauses for 300 ms | 5,000 handshakes | None |
| Probes at the surviving site | Up to 40 a second for each waiting shard of each client | 8 falling to 2.5 a second for each client, from 1 s on |

All but the first feed themselves: handshakes slow a process, which causes timeouts, which cause handshakes.

## State reports

| Option | Judgment |
|---|---|
| A random delay, as forwarders had | The same 150,000 connections, and a lone client's evidence arrives late. Removed |
| One node, which tells the others | A new peer message, and the report is lost if that node dies first |
| Ring order from a random node, continuing at once only where the client was first | Chosen. The node says so in the confirmation's tag, and only if asked, so old clients and old nodes keep working |

A client that was second still visits every node, slowly. Otherwise the death of the first would leave nodes without the report. The price is that
a lone client needs 30 handshakes in a row instead of in parallel, and that a silent node delays the next one by up to 3 s.

## Runs

One run each, cumulative, on 32 cores shared with other work. At a load average of 80 the process with all clients received 1.5 to 4 cores,
so the rows are not comparable, and no change was measured alone. Times are the longest get.

| Change | Load average | Switch | Heal | Restart | Promotion |
|---|---|---|---|---|---|
| Before | about 30 | 2,399 ms, 161 failed | 35 s, 44,422 failed | Out of descriptors | |
| Ring order; backoff of redials, fetches and probes; a slow handshake outlives its calls | about 30 | 78 ms | 38 ms | 532 ms | Out of descriptors |
| A limit on computing handshakes | 90 | | | | No recovery in 100 s |
| A silent connection stays open | 85 | 2,618 ms, 22 failed | 4,003 ms, 44 failed | 757 ms | 4,009 ms, 707 failed |
| The same with 8 processors for the clients | 85 | 2,971 ms, 58 failed | 22 s, 5,193 failed | 2,290 ms, 5 failed | Out of descriptors |
| No parallel connects; a report is hedged after 3 s instead of 200 ms | 60 | 472 ms | 474 ms | 478 ms | 2,294 ms, none failed |
| The shard map on the stream | 70 | 361 ms | 95 ms | 750 ms | 4,016 ms, 2,158 failed |
| The same without TLS | 35 | 11 ms | 8 ms | 320 ms | 118 ms |

On an idle machine, with TLS and the code of the fourth row, no get failed, and the longest took 21, 15, 305 and 182 ms. With 48 nodes and 256 clients at 40 gets a second each,
none failed at a switch, and the longest took 34 ms.

## Wrong guesses

- "Hedging is cheap." In a starved process every attempt is slow, so each hedge fires. Parallel connects every 300 ms instead of 100 still exhausted the descriptors.
- The first handshake limit used `semaphore.Weighted`. A dump had 11,840 goroutines waiting for its mutex, and 45% of the CPU time was in `runtime.adjustsudogs`,
  as the collector shrank their stacks. It is now a channel, and a closed connection leaves it at once.
- The same dump had 16,344 sweeps waiting for connections' mutexes. Overlapping sweeps also counted as silence. They now exclude each other.
- The shard map on the stream lacked a generation, so the client discarded it and used gRPC, and all tests passed. A test in which gRPC cannot deliver the map exposed it.

## Many clients on few cores

With TLS on a busy machine, gets still failed. `taskset -c 0-3` around the scenario reproduces that. The four cores were shared with other work, at the load average given
for the machine's 32. One run each, cumulative; a cell has the longest get and the failed ones.

| Change | Load average | Switch | Heal | Restart | Promotion |
|---|---|---|---|---|---|
| Before | about 30 | 4.0 s, 932 | 20 s, 2,726 | 6.5 s, 3,117 | Not serving after 14 s |
| Concurrent identical reports share one attempt | 25 to 140 | 82 ms | 15 ms | No recovery in 100 s | |
| Instead one report at a time for each node; 32 handshakes for each node; 4 fetches; no dial to the other site during an election | 80 to 100 | 43 ms | 719 ms | 4.1 s, 2,300 | 4.0 s, 4,948 |
| A timer instead of sweeps for a handshake that has lost its calls | 50 to 70 | 28 ms | 341 ms | 1,077 ms | 4.0 s, 4,110 |
| The same on 8 shared cores | 50 to 70 | 18 ms | 292 ms | 958 ms | 4.0 s, 1,836 |

The profile of the second row showed a process that only started handshakes: stream dials, gRPC dials for the shard map, key generation and sweeps, and almost no request.
The limit on computing handshakes let thousands advance together, so all were still unfinished at their timeout.

Sharing one report was wrong, although all tests passed. A node confirms and discards the report of a client without the write role, so such a client would have suppressed
the evidence of a writer in the same process.

On all 32 cores, at a load average of 50 to 70, the promotion still depended on luck: in four runs its longest get took 49 ms, 4.0 s with 493 failures, 1.5 s and 283 ms. Counting the process's
descriptors showed that the 10,000 connections to the secondary site took about 4.7 s, and the promotion comes after about 4.

| Attempt | Result |
|---|---|
| 128 handshakes for each node instead of 32 | 3.9 s in one run, within the noise. Not kept |
| The clients of a process share a refused connect for 2 ms | 4.8 s. We had guessed that redials of the dead site dominate; a profile gave them 7%, handshakes 18%, and most of the rest to probes. Not kept |
| While both primary voters are suspected, one probe every 200 ms, without further hops | 2.1, 2.9 and 3.1 s at a load average of 34 to 44 |

With that change, three runs had no failed get. The longest took 10, 49 and 44 ms at the switch, 42, 57 and 37 at the heal, 460, 313 and 383 at the restart, and 187, 180 and 212 at the promotion.
Without TLS, just before that change, they were 16, 29, 312 and 49 ms.

On few cores, the roofline rules out the promotion's target. 5,000 clients need 10,000 handshakes, which are 15 CPU seconds, and the scenario allows about 4 s between the loss of the site and the first get
that must succeed. On 8 cores each node has two processors, of which one computes handshakes: 5,000 take it at least 3.5 s. The rest of a handshake's profile is flat, with X25519,
ML-KEM and P-256 on top. We rejected dropping ML-KEM, and idle connections to the secondary site, which would double every client's descriptors.

## What remains

After a promotion, each client needs a handshake with each node. For 5,000 clients that is about 3.5 CPU seconds on every node, so a 2-core node cannot be normal within 1 s unless
the clients have connected during the outage, as those that retry do. Peer and controller connections were not changed: their number does not grow with the clients.
