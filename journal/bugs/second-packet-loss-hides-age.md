# A second packet loss made an old call look newer than a promotion

**Found by** an independent model-run test of the clients.

**How it showed.** In async, the network dropped the packets of a gRPC connection to a secondary node. It carried a put and then an insert, whose retry elsewhere was rejected as `not-applied`. After a promotion one retransmitted segment passed, and the next was lost once more. The insert was then applied, in 2 of 2 runs. So was an HTTP request whose headers filled two segments, in 4 of 4. Without the second loss both were refused.

**Cause.** A forwarded call counted as sent at the previous input of its connection, which can be an earlier part of the same backlog.

**Fix.** Only a round trip advances that time. A gRPC server puts a ping before its output, at most every 100 ms, and a call counts as sent at the last ping whose acknowledgment precedes its headers. An HTTP request counts as sent no later than the previous response.

**Elsewhere.** Nodes and the proxy share these servers. The Go client's attempts name their generation. A call that waits in the caller's own library, for example for a connection, is like one in a load balancer, which stays a known issue.

**Tests.** `TestGRPCCallKeepsAgeAcrossSecondPacketLoss` and `TestRequestKeepsAgeAcrossSecondPacketLoss`.

**Cost.** Up to 10 pings of 17 bytes a second on a busy gRPC connection.
