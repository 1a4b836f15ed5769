# A forced recovery of an upgraded cluster reused a change ID

**Found by** a model, by reading the code.

**How it showed.** In the simulation, a put after `dr recover` had the ID `e-0-41-8` of a lost one.

**Cause.** Until its first promotion, an upgraded cluster derives IDs from the epoch of the oldest intent. That epoch and the log indexes can both repeat after a recovery.

**Fix.** At cluster version 6 the forced entry has an annotation. From it on, the shard derives IDs from the epoch of each entry, and stores that with the bounds of its feed.
A `dr import` that a crash interrupts, and that the node completes before it has a topology, omits the annotation (`TestKnownIssueInterruptedImportKeepsVersion5ChangeIDs`).

**Test.** `TestForcedRecoveryAfterUpgradeReusesNoChangeID`.
