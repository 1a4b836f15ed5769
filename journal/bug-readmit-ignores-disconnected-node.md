# `dr readmit` drops the writes of a running node that no controller hears (open)

- **Found by** an independent model-run test of [the wait for late nodes](bug-readmit-ignores-running-node.md), on real processes.
- **Symptom.** Both secondary nodes of a shard had returned and were admitted. The one with the last writes was cut off from the controllers for 8 s, and still answered `/healthz`.
  `dr readmit` of the other exited with 0, and dropped 88 and 73 acknowledged writes in two runs. The report named that node and covered those writes. Without the cut, none was dropped.
- **Cause.** The controller leader ignores the offer of a node that is not up. The command's own probe waits only for a node that is not admitted, or has a store of an earlier generation.
- **Not fixed.** No fix was tried. The command could name the late nodes that answer it, and the leader could refuse until it has the offer of each.
- **Test.** sim: `TestKnownIssueReadmissionIgnoresDisconnectedNode`.
