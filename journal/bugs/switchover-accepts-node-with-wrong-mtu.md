# A switchover accepted a node with a wrong MTU

**Found by** a model-run independent test of failure detection.

**Symptom.** One secondary node's route across the link dropped packets above 1,400 bytes. `dr switchover` started, stopped at "32 shards remain; 64 shards unprotected",
and exited 1 after 30 s. No write failed, and the shards settled once the route was repaired.

**Cause.** The node's small reports reach the controller, so it is `up`. The precondition ignored that they count no live peer in the other site.

**Fix.** The controller refuses, and names the node, if its reports have counted less than half of those peers as live for 2 s. The duration excludes a node that is still
connecting after a restart or a link cut. The share excludes the peers of one faulty node.

**Elsewhere.** With the fault on a primary node's route, the switchover had not ended after 50 s, so the check covers both sites. A fault that is younger than about 3 s,
or that starts during the switchover, still delays its end until the route is repaired.

**Test.** `TestSwitchoverRefusesNodeWithWrongMTU`.

**Cost.** No message changes. Such a node must be repaired or removed before a switchover, like one that is down.
