# `dr recover` took half of the nodes for a majority

**Found by** a model-run independent test on real processes.

**How it showed.** Three of six storage nodes were killed at once. In one of two runs the command required `--confirm-powered-off`, because they were "more than half".

**Cause.** Their sessions expired one after another. After the first, the leader lowered the stored quorum size of the others, which were dead too and never received that size.

**Fix.** A size is lowered only for a node whose last report is younger than `QuorumReductionTimeout`. That is safe, because no grant is below the stored size.
Nodes that fail further apart can have received the lower size, so the refusal remains for them.

**Test.** `TestRecoveryOfHalfOfNodesNeedsNoConfirmation`.
