# A wrong MTU between two primary nodes failed their transactions

- **Found by** a model-run independent test of transactions.
- **Symptom.** Puts succeeded, but the transactions between the shards of the two nodes timed out until the path was repaired.
- **Cause.** A third node relayed only if heartbeats failed. Those passed, and each leader committed with its other voters. Snapshot rounds had the same rule.
- **Fix.** A peer of the same site whose padded probes have had no answer for 2 s is no direct destination for either. A node that does not probe a peer uses that peer's report.
- **Result.** On real processes, all 5,104 transfers from 10 s after the fault succeeded (one run).
- **Test.** sim: `TestWrongMTUBetweenLeadersIsRelayed`. Its predecessor let probes of 10 KiB pass the wrong MTU, on a connection that the first lost packet blocks.
