# Old controller disks undid settings and revocations silently

**Found by** a model-run independent test.

**How it showed.** After all controllers started from copies, the status was `ok`, and `dr recover-controllers` did nothing. Each restarted node took the old settings, and after a second restart accepted the revoked certificate.

**Cause.** Nodes exposed a rollback only by the state ID and the topology version, and replaced their stored names with those of any leader.

**Fix.** The versions of the stored settings and of the control copy count as evidence too, so such controllers do not lead, and `dr recover-controllers` takes the state from the nodes. A node keeps the names that new settings lack, and the leader [restores them](../design/revocation-exchange.md).

**Test.** `TestRolledBackControllersUndoNoChange`, `TestLateNodeRestoresRevocationOfRolledBackControllers` and `TestLeaderBehindNodesIsNotReady`.

**Cost.** More rollbacks of all controllers need `dr recover-controllers`.
