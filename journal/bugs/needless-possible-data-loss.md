# `possible-data-loss` although nothing was lost in sync

**Found by** a model-run independent review, and a model-run independent test of verdicts.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a restart of the secondary processes, a long-dead or removed learner counted as missing | A replica saved no change of its commit index alone, so it restarted with an earlier configuration and marker | A secondary replica logs the index when a configuration or a marker commits | `TestRestartRemembersSuspendedLearner` |
| A node that was once removed made later reports name a sync state | No survivor knew when its disk was last needed | The controller records the active state in the node's entry, once every leader knows of the removal. That includes nodes which an earlier release removed | `TestRemovedNodeDoesNotMakeReportNameSyncState` |
| A repeated fence turned a proven `no-data-loss` into a loss | It listed only the primary nodes that it reached itself | It keeps the earlier fence's complete list | `TestRepeatedFenceKeepsProofOfFencedPrimary` |

A [canceled maintenance](canceled-maintenance-proof.md) had the same effect.

**Elsewhere.** A repeated fence already kept the arbiter's answer and the primary's state ID. The new primary site of a running switchover does not log those commits, which errs on the safe side.

**Cost.** One log record of about 20 bytes for each such commit, with no sync of its own. One more topology change for each removal. Earlier binaries ignore the new field.
