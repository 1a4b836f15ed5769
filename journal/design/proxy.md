# The proxy, and the cost of gRPC and HTTP

## Problem

A gRPC or HTTP caller depended on the node that it called. If that node hung, no deadline of ours applied, and after a promotion the caller had to find the
other site by itself. The Go client already solves both, so `twinkv proxy` puts the nodes' handlers (`server.frontend`) in front of one.

## Authentication

| Option | Judgment |
|---|---|
| Verify callers' certificates, and forward with a stronger one | Needs a server certificate on every application machine, and a second place that enforces roles |
| Loopback only, with the application's own certificate | Chosen. The nodes enforce the role, and the proxy holds no more than the application did |

The price is that every local process has that role. Two checks remain in the proxy: pprof needs the operator role, and a `Host` other than loopback is
refused, because a browser treats a rebound DNS name as the same origin.

## A hung node

Eight nodes with TLS, 1,024 shards, the mixed workload, and SIGSTOP of a primary node. The machine had 32 cores and a load average of 96 to 200 from other work.
No call failed in any of these runs.

| Longest stall in three runs, ms | Go client | gRPC proxy | HTTP proxy |
|---|---|---|---|
| 2,000/s each; one cluster, three hangs 10 s apart | | 355, 772, 1,353 | 388, 830, 1,261 |
| 2,000/s each; new clusters, while tests were compiling | | 832, 1,658, 2,312 | 908, 6,803, 3,820 |
| 1,000/s each; new clusters, the proxy under `setsid` like the nodes | 376, 369, 289 | 386, 391, 299 | 341, 386, 298 |

Only the last row has a control, and there the proxy adds at most 23 ms. CPU starvation is the likely cause of the other rows; we have no profile of them.

We assumed that the Go client's deadline would bound every call. With the whole primary site stopped, gRPC calls took up to 16.3 s: the proxy advertised the
nodes' limit of 1,024 streams a connection, and the caller's library queued the rest. The proxy now advertises no limit, and refuses calls beyond 16,384.
HTTP calls took 24.7 s, because of the load generator's own limit of 2,048 connections. Afterwards the longest calls took 9.1 s through both, against
9.0 s in the Go client. Under the conditions of the second row they took 9.8 and 11.4 s.

## CPU time per call

In a profile of the proxy, our handler and the Go client were 12% of a gRPC call, stack growth 8%, the meter's admission 4%, and writes to the nodes 10%.
For HTTP, system calls were 31% and the scheduler 15%. `bench/interfaces.sh` on 32 idle cores, three runs of 2 s each:

| us per write | gRPC, proxy | gRPC, nodes | HTTP, proxy | HTTP, nodes |
|---|---|---|---|---|
| Start | 113, 88, 90 | 150, 119, 126 | 128, 128, 124 | 208, 148, 170 |
| A: the stream writer yields before a small write | 89, 84, 85 | 127, 118, 124 | 132, 120, 122 | 183, 159, 154 |
| B: 512 reused gRPC goroutines | 82, 78, 79 | 123, 122, 116 | 132, 128, 127 | 174, 158, 154 |
| A, B, C (no goroutine to release a call) and D (raw system calls) | 76, 78, 74 | 117, 120, 116 | 120, 122, 113 | 152, 158, 146 |

C and D were measured alone only on a busy machine, where they were within the noise: 71 to 82 and 70 to 81 us against 70 to 77 for gRPC, and for D 83 to 98
against 87 to 100 for HTTP. B, C and D are kept. A is not, because it adds two atomic operations to every request of the Go client. That exact combination
has not been timed.

The targets are missed: at nodes, 74% and 52% of the Go client with the same 2,048 in flight, against 70% and 48% at the start, which is within the spread.
A write costs the nodes 37 us, and a unary call adds about 80 us, mostly in the gRPC library and the runtime. While servers and callers share the cores,
only another HTTP/2 or HTTP/1.1 implementation would close that gap. `Batch` spreads the cost over many operations.

## Removing our share

A proxy whose handler answers at once, with no meter, costs 37 us for a gRPC call and 54 to 59 us for an HTTP call. The real one cost 76 to 81 and 111 to 120 us
in the same series. The load generator costs about 90 and 130 us more. Each change was measured as proxy CPU per gRPC write, on a busy machine:

| Change | Before, us | After, us | Kept |
|---|---|---|---|
| One timer for a connection's calls instead of a timer and a context callback each; one interceptor; fixed flow-control windows | 93, 91, 92 | 90, 91, 92 | Yes |
| The same at 3,000/s, where the library's bandwidth pings are frequent | 501, 376, 279 | 446, 314, 256 | |
| The stream writer yields before a small batch of writes (A above, without atomic operations) | 90, 91, 92 | 84, 86, 91 | Yes |
| gRPC and HTTP calls in `bench/cpu.pgo` | 77, 70, 80 | 66, 66, 73 | Yes |
| 8 processors instead of 32 | 66, 66, 73 | 64, 67, 62 | No |
| 4 processors | 66, 66, 73 | 50, 52, 52 | Yes |
| 4 processors, HTTP | 120, 111, 116 | 95, 88, 89 | |

The profile gave the meter 7%, but simplifying it gained 1%. The processor count was in no profile, and gained most. All together, alternating on 32 idle cores;
the first pair had contention on the host:

| Thousand writes/s | Go client, mean of two | gRPC | gRPC proxy | HTTP | HTTP proxy |
|---|---|---|---|---|---|
| Before | 182, 185, 174 | 97, 117, 119 | 97, 109, 113 | 66, 94, 89 | 66, 74, 83 |
| After (08e53ac) | 161, 188, 183 | 105, 122, 132 | 102, 120, 123 | 81, 100, 102 | 73, 95, 95 |
| CPU of the entry servers before, us | | 146, 129, 127 | 89, 78, 78 | 197, 152, 162 | 120, 122, 111 |
| After | | 133, 124, 114 | 64, 58, 55 | 156, 142, 135 | 80, 74, 71 |

The targets are still missed, and the Go client has become faster. 80% of it is 146,000 writes/s, which at 124 us in the nodes and about 90 us in the caller needs
31 of the 32 cores. An HTTP/2 server of our own could save part of the library's 37 us and the goroutine for each call. It was not built: it would be a second
parser of untrusted input, for a rate of twice what the whole cluster must serve.

An open loop of 60,000 HTTP writes/s collapses, although the peak is higher. One delay makes the generator dial for every waiting call, which adds delay. A
repetition had 41,000 sockets, the nodes closed connections at their limit, and calls failed with "server closed idle connection". With the generator's pool limited
to 1,024 for each server, two runs on a busy machine held the rate with no failure, at a p99 of 84 and 65 ms direct and 18 and 155 ms through proxies, against 9 and
19 ms. The limit stays at 16,384, because the outage measurement above needs it. It should become a flag.

## Handshakes after a heal

`bench/heal.sh`: 60 nodes with TLS on 32 idle cores, all forwarding, three runs.

| | TLS in the first second | In the next two | Longest call, after a cut of 5.3 s |
|---|---|---|---|
| Start | 5.5 to 6.0 CPU seconds of 15 to 16 | 0.02 to 0.04 | 6.1 to 6.3 s |
| Commit 4a6154f: 20 repeated handshakes a second for each forwarder | 3.5 to 4.1 | 1.4 to 1.8 | 7.9 s |

Pacing was removed. It delayed the calls that it was meant to protect, and the guess behind it was wrong. Of the dialing sides' TLS time on 8 nodes, forwarding
connections had only 0.08 s, peer connections 0.16 s, and state reports 0.18 s: every forwarder connects to every secondary node for each new state ID.

| Change | Gain |
|---|---|
| Session resumption between servers | `BenchmarkHandshake`: 0.97 to 1.13 ms of CPU against 1.48 to 1.52. The key exchange remains. Six heals of 8 nodes: 0.62 s against 0.75 |
| A forwarder delays each report by a random time, up to 50 ms a node and 3 s | 0.55 s against 0.62, within the noise. With 8 nodes the delay stays inside the measured second |

Neither delays a request. Neither has run with 60 nodes, nor on the 2-core machines on which calls took 10.13 s. The peer connections still reconnect all at once.

## The generator's share

CPU time per write in us, with 1,024 in flight, on a machine with a load average of 35 to 85; one run each. The Go client costs 8 in the generator and 58 in the nodes.

| | Generator | Nodes, direct | Proxy | Nodes behind a proxy |
|---|---|---|---|---|
| gRPC | 58 to 60 | 114 | 49 | 77 |
| HTTP with `net/http` in the generator | 107 to 110 | 171 | 75 | 86 |
| HTTP with `fasthttp` in the generator | 68 to 76 | 161 | 87 | 85 |

The floor of HTTP/1.1 is one write and two reads on each side, of which one finds nothing: the 26% of the proxy's profile that is system calls, or 20 us. gRPC shares those among calls, and has 5 us.
So the largest gap was the generator's, and the collapse of the open loop was its fault too: it had a connection, a goroutine and a timer for each waiting call. It now has 2,048 connections and a queue.
Behind its schedule at 60,000 writes a second, the queue took it from 101 and 128 us a call to 62 and 69.

No server became faster. In the proxy's HTTP profile our handlers and the client are 32%, of which JSON and the response are 11%, and the rest apart from system calls is `net/http` and the runtime. A `fasthttp` server could
save at most about a third. It was not built: it answers `Expect: 100-continue` before the handler can reserve memory, and the dashboard, pprof and the origin check would need an adapter.
Twice the peak is therefore not reached by either interface.

An open loop of 60,000 writes a second for 4 s, with 4 nodes and one proxy, at a load average of 28; one run, without a failed call. The Go client ran in the cluster's first seconds, so its p99 is no baseline.

| | Go client | gRPC | gRPC proxy | HTTP | HTTP proxy |
|---|---|---|---|---|---|
| Thousand writes/s | 59.9 | 59.8 | 57.4 | 59.8 | 45.9 |
| p50, p99 in ms | 5, 96 | 10, 119 | 16, 217 | 28, 177 | 823, 1,231 |

At a load average of 70, HTTP reached only 39,000 and 19,000.

## Which part is the limit

gRPC's p99 at 60,000 writes/s was 2.4 to 5 times the Go client's, and HTTP's 1.3 times. But gRPC always ran first, for 2 s, on new processes. With a warm-up through gRPC
and a longer run, its p99 is 16.5, 15.3 and 13.8 ms, against 16.1, 9.5 and 9.3 for the Go client just before it. HTTP's rose to 20 to 28 ms in the same runs, which we have not explained.
The target of 1.3 times is missed.

The peak had 2,048 writes in flight, with which even the Go client stayed below twice version 2's gRPC rate. With 4,096 the CPU is gRPC's limit. Medians of three alternating runs of 6779fa6:

| | Writes/s | Version 2 | Servers, us | Generator, us | Busy cores of 32 | us for each write at twice version 2 |
|---|---|---|---|---|---|---|
| Go client | 271,000 | 254,000 | 32 | 9 | 11 | |
| gRPC | 169,000 | 148,000 | 83 | 63 | 25 | 108 |
| gRPC proxy | 160,000 | 132,000 | 82 | 63 | 23 | 121 |
| HTTP | 129,000 | 83,000 | 105 | 66 | 22 | 193 |
| HTTP proxy | 128,000 | 86,000 | 103 | 69 | 22 | 186 |

For gRPC, the write and the caller take 95 of those 108 us, and a server with an empty handler needs 37. Twice the peak is beyond the roofline of this library on one machine.
HTTP would need 89 to 92% of all cores. It is also held to 2,048 connections, and we did not try more. Much of its gain over version 2 is the generator's.

In a leader's profile, our handlers and the embedded client are 13% with gRPC and 19% with HTTP, with no large part. We removed three allocations: the spare capacity of
the request body, the separate header values, and a copy of the TLS state in plaintext calls. They were not timed alone.
