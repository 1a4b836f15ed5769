# The originals of a moved site reported no data loss

**Found by** a model-run independent test on real processes, before a release.

**Symptom.** The secondary site moved, the primary site and the copies were lost, and the originals started. The verdict was `no-data-loss` without 32 of 32 sync writes, in two cases.

| Case | Cause | Fix |
|---|---|---|
| The manual policy, and no evidence | The policy rules out async unless an operator forces it, and the move of a site requires just that | The policy proves nothing if most nodes were stopped at once |
| The move preceded `upgrade finalize` | Version 5 records no move, so the copies wrote in the state of their originals | If most nodes were stopped at once before the fence, the stopped disks of version 5 are unverified |

**Cost.** The originals are the same as after a plain stop of the whole site. In these two cases that stop therefore needs `--confirm-disks-intact`, or other evidence in the first.
Each node reports when it stopped and restarted, so a rolling restart keeps the verdict. A binary of version 5 stores no such time, so each of its restarts counts as simultaneous.

**Rejected by argument.** A new state at the finalization would take every upgrade through async, and would not cover the writes between the move and the finalization.

**Test.** `TestMoveOfSiteUnderManualPolicyNeedsForcedAsync`, `TestPromotionDistrustsOriginalsOfMoveBeforeFinalization`, `TestUpgradeOfSurvivorsReportsNoLossInSync` and `TestRestartedSurvivorsReportNoLossInSync`.
The last one had required the false verdict of the first case.
