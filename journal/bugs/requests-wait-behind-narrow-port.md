# Requests wait behind the narrow port of a node that has failed over

**Found by** the measurements of [the probes](node-passes-only-heartbeats.md).

**Symptom.** A primary node whose port receives 10 Mbit/s fails no write and changes no mode, and stalls stay within `max_write_stall`. They miss the target of 1.5 s for one slow node.

| Six nodes, 6,000 writes/s | Longest stall of each run |
|---|---|
| Policer | 3.0 s |
| FIFO queue of 1,000 packets | 1.8 s |
| Policer that exempts the clients' connections | 0.2 and 0.4 s |

**Cause.** The last row points to the clients' connections, and six simulated shapes of delay between the nodes each stalled a write for under 1 s. Requests that a client has already sent must cross the port to get
their redirect. The router moves calls only off a silent connection, and this one keeps answering.

**Options.** The node could reset its clients' connections when it becomes `network-stalled`, or the router could resend a shard's waiting calls after its first redirect.
Both give many attempts an unknown outcome, and the second would do so at every change of leader.

**Fix.** The router repeats a connection's attempts once it has delivered only redirects in 11 sweeps (275 ms), and earlier attempts still wait. An ordinary change of leader answers them in one round trip.

**Test.** `TestRequestsLeaveNarrowPortOfFormerLeader`. The runs above were not repeated.
