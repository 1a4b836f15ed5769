# The acknowledgment of a ping made an old call look newer than a promotion

**Found by** an independent model-run test of the fix for a second packet loss.

**How it showed.** In async, the network dropped the packets of a Python gRPC connection to a secondary node. A put of 1 MiB filled the socket, and an insert waited behind it. The insert's retry elsewhere was rejected as `not-applied`. After a promotion all packets passed, and the insert was applied, in 3 of 3 runs. It was refused without the large put, from Node.js, and before that fix.

**Cause.** The library sends an acknowledgment ahead of the calls that it still holds, and the ping had replaced the bound from arrival times.

**Fix.** A gRPC call has the greater of both ages.

**Elsewhere.** Nodes and the proxy share this server. HTTP has no pings.

**Test.** `TestMultiplexedRequestHasGreaterOfBothAges`.

**Cost.** As before the pings, calls can be refused for about 100 ms after the first one on a connection that was idle during a promotion.

**Not fixed.** If that backlog also takes over 100 ms to arrive, both bounds advance. At 20 Mbit/s the insert was applied with either bound and with both, in one run each. The server receives what it would for a new call, as behind a load balancer. Waiting for a further round trip would cover only a backlog that the library writes at once, and would refuse more new calls. `TestKnownIssueAcknowledgmentOvertakesDelayedCall` shows it.
