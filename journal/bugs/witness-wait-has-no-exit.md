# The wait for a witness had no exit

**Found by** a model-run independent test of [that wait](controller-forgets-async-state.md).

**How it showed.** A primary site of two storage nodes restarted without both their disks and one controller's. No controller leader was elected, even after all three had started on empty disks.
`dr recover-controllers` and `dr recover` both exited with 3. Only a promotion remained, with `possible-data-loss`.

**Cause.** A node on an empty disk counted as silent, and the recovery of the controllers needs an admitted primary node.

**Fix.** The wait lasts only while the voter or one of the two replicas is silent, because an empty disk never becomes a witness. On real processes, `dr recover` then gave `no-data-loss`.
A recovery of the controllers through a secondary node was not built, because it is a larger change.

**Cost.** If a controller was also rolled back past a switch to async, no disk shows that state any more. The leader announces the earlier one, and the verdict does not name the lost one. That is part of the known issue.

**Test.** `TestWaitForWitnessEndsOnceAllHaveEmptyDisks`.
