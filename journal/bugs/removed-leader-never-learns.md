# A removed leader never learned of its removal

**Found by** a model-run independent test of recovery, and seed 15025047 of `TestRandomFaultsWithThirdVoters`.

**How it showed.** After `dr import`, or after a long isolation, a replica stayed the leader of members that no longer existed, and the status never settled.

**Cause.** Only followers asked the nodes of the layout whether they had been removed.

**Fix.** Every replica that its layout omits asks.

**Elsewhere.** A leftover replica on a node of the layout is replaced when the real leader adds that node.

**Test.** `TestRemovedLeaderLearnsOfItsRemoval`; mutation `removed-leader-inquiry`.

**Cost.** A leader that is being moved sends a few small messages.
