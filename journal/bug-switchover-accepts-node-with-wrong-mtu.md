# A switchover accepts a secondary node with a wrong MTU (open)

**Found by** a model-run independent test of failure detection.

**Symptom.** One secondary node's route across the link dropped packets above 1,400 bytes. `dr switchover` started, stopped at "32 shards remain; 64 shards unprotected",
and exited 1 after 30 s. No write failed, and the shards settled once the route was repaired.

**Cause**, inferred. The node's small reports reach the controller, so it is `up`. They do not say that its large packets are lost.

**Attempt.** Only the reproduction in the simulator. No fix was tried, for lack of time. A refusal needs the MTU fault in the node's report to the controller.

**Test.** `TestKnownIssueSwitchoverAcceptsNodeWithWrongMTU`, expected to fail.
