# An idle cluster accepts a switchover despite a wrong MTU

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** `dr switchover` runs in a cluster without writes, while a secondary node's route across the link drops large packets.
- **Symptom.** 10 and 20 s after the fault began, the command started the switchover, and exited 1 at "32 shards remain; 64 shards unprotected" (2 of 2 runs). With 100 writes/s, it was refused.
- **Cause.** Inferred: MTU probes follow only late traffic, and an idle cluster sends no large packet. `checkReplicationPaths` thus sees live peers. The filter of `TestSwitchoverRefusesNodeWithWrongMTU` also drops small frames, as under load.
- **Status.** Open, and no fix was attempted.
- **Test.** `TestKnownIssueIdleSwitchoverAcceptsNodeWithWrongMTU`.
