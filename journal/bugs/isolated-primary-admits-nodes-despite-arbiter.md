# An isolated old primary admitted nodes although its arbiter was fenced

**Found by** a model-run independent test.

**How it showed.** Two of three primary nodes were down, and the site had lost its whole external network. The fence reached the arbiter. After the promotion the two nodes restarted, and both sites paid out one balance.

**Cause.** An arbiter that did not answer counted as not fenced, so that its failure would delay no restart. A site that the fence cannot reach normally cannot reach the arbiter either.

**Fix.** With an arbiter, `ColdStartGuard` admits a restarted node only after a reply of the arbiter or of the secondary site from after its start, or after `dr confirm-no-promotion`.
The confirmation covers the processes that have started before it. The status and the node name the cause.

**Test.** `TestRestartedNodeWaitsWhileArbiterAndSecondarySiteAreSilent`.

**Cost.** While both the arbiter and the secondary site are unreachable, each restart of a primary node needs an operator.
