# `dr recover` retired promoted nodes that had no lease

**Found by** a model-run review of the guarantees, which listed the case as undecidable without an argument.

**How it showed.** Two voters had no controller after a promotion, and a partition then hid them. `dr recover` retired them without `--confirm-powered-off`, and they kept serving.

**Cause.** A promoted node needs no lease before its first directive. The controllers then have no quorum size for it, and the command took a missing size for one that cannot be reached.

**Fix.** A missing size counts as a node that may serve, so the command refuses before the retirement. That also covers a node that has missed the finalization of cluster version 6.

**Cost.** `dr import` needs the flag for each dead node that has missed the promotion. `TestRandomRecoveries` failed on that refusal (seed 44), and now requires it.

**Wrong guess.** The controllers seemed able to store a size before the node has the control copy that makes it need leases. A guard against that changed no test: the copy arrives with the admission, before the first request for a lease.

**Test.** `TestRecoveryRefusesPromotedNodesWithoutLease`. `TestPeersStopRetiredNodesThatNeverPaused` cut its nodes off before their first grant, and now waits for it.
