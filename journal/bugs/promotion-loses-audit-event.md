# A promotion loses audit events of sync mode (open)

**Found by** a model-run review of the guarantees, and reproduced in the simulation.

**How it showed.** The secondary controllers were down, and the cluster stayed in sync. An operator changed a setting, and the primary site was lost. The promoted site's audit log lacked the event.

**Cause.** The secondary controllers are learners, and no commit of the controllers waits for one. The guarantees said that the log is replicated like a write, which was false.

**Open.** None of these options was built.

| Option | Obstacle |
|---|---|
| The controllers commit by the two-site rule in sync | The switch to async is itself such a commit, and must succeed behind a cut link |
| A command answers only once a secondary controller has its event | Every command, also `dr recover` and `dr force-async`, then times out while those controllers are down, and events without a command stay unprotected |
| The secondary storage nodes store each event too | It would hold in sync, but needs a new record, and a merge at the promotion |

**Test.** `TestKnownIssuePromotionLosesAuditEventOfSyncMode`.
