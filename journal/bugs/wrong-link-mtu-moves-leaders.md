# A wrong MTU on the whole link moved leaders and blocked reads

**Found by** a model-run independent test of [the fix for one node's route](wrong-mtu-across-link-ends-sync.md), which caused it.

**Symptom.** The link dropped packets above 1,400 bytes. 32 to 64 of 96 leaderships moved to nodes that could not commit either. Read p99 was 9.0 s under the manual policy.

**Cause.** A node suspected its own route if a peer in its site had reported no late probe. That also holds for a peer that is idle, or notices the fault later.
The first node to lose its MTU probes then seemed alone in having lost the other site.

**Fix.** MTU probes need positive evidence: a padded probe of such a peer has crossed the link and returned since the node's own probe became late.

| Real processes | Result |
|---|---|
| Whole link, three runs | 96 shards serve, each primary node keeps 32 leaderships, read p99 3.4 to 4.4 ms |
| One primary node's route, one run | In sync, no failed write, longest stall 1.45 s |

**Elsewhere.** `TestWrongMTUOfAllControllersChangesNoLeader` covers a fault that all controllers share.

**Test.** `TestWrongMTUOfWholeLinkMovesNoLeader`.

**Cost.** One more varint in a probe, at cluster version 4. Failing over one route waits for the peer's link check. That peer exchanges 40 KiB a second across the link while a node of its site has late probes.
