# A dialer checked neither the role nor the cluster of its peer

**Found by** a model-run independent test of the guards.

**How it showed.** A process with another service's certificate from the same authority, at a stopped node's address, received peer frames.

**Cause.** Only the accepting side read the subject. The dialing side verified the chain and the host name.

**Fix.** Every configuration from `Credentials` requires a server of its own cluster with the role `node` or `arbiter`. The peer and stream handshakes also require `node`.

**Elsewhere.** gRPC calls of servers, the command line, proxies and Go clients use that configuration, and had the same gap. On gRPC only the host name tells a node from the arbiter of its own cluster.

**Test.** `TestDialerRefusesServerOfAnotherCluster`.

**Cost.** None.
