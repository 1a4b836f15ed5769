# `dr readmit` dropped the writes of a running node that no controller heard

- **Found by** an independent model-run test of [the wait for late nodes](readmit-ignores-running-node.md), on real processes.
- **Symptom.** Both secondary nodes of a shard had returned and were admitted. The one with the last writes was cut off from the controllers for 8 s, and still answered `/healthz`.
  `dr readmit` of the other exited with 0, and dropped 88 and 73 acknowledged writes in two runs. The report named that node and covered those writes. Without the cut, none was dropped.
- **Cause.** The controller leader ignores the offer of a node that is not up. The command's own probe waited only for a node that is not admitted, or has a store of an earlier generation.
- **Fix.** The request lists the nodes that answer the command, in `running_nodes`. The leader refuses, before any change, while one of them missed the promotion and
  does not report to it. The operator restores that connection, or stops the node. The command now probes before each attempt, not only before the first of up to 20 s of attempts.
- **Elsewhere.** By a reading of the code: `dr recover` and `dr import` probe every node themselves, and need each silent one named as dead. `node purge` and `node rebuild` refuse while a node is not up.
  Without a confirmation, `node remove` refuses a node that is not up while any shard is unavailable, but it [accepted a late node that was up](remove-accepts-late-node.md).
- **Tests.** sim: `TestReadmissionWaitsForDisconnectedNode` and `TestReadmissionProceedsOnceDisconnectedNodeStops`. On real processes the command dropped 50 of 51 writes before the fix, and none after it.
- **Cost.** One new request field, which needs no `upgrade finalize`. A controller leader with an earlier binary ignores it. A disconnected late node blocks the command even if it has none of the shards.
