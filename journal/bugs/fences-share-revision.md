# A failed fence outranked the corrected one

**Found by** a model-run independent review, as a suspicion. A simulation confirmed it.

**Symptom.** A fence with false evidence reached one node and failed. The corrected fence reached the other two. The promotion used the first, and reported `no-data-loss` although an async write was lost.

**Cause.** Each run derived its revision from the fences that it saw, so both had revision 1.

**Fix.** A run first reserves its revision on a majority, and a node grants each revision once. Comparing the times of equal revisions was rejected: they come from different machines, and two failed runs
leave a higher revision.

**Elsewhere.** Ballots of a promotion were already reserved that way. Amendments and observations merge in any order.

**Test.** `TestCorrectedFenceReplacesFailedOne`.

**Cost.** One more round trip and log write in `dr fence`. Nodes of earlier releases store no reservation.
