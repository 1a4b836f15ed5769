# A canceled maintenance ended the manual policy's proof

**Found by** a model-run independent test of verdicts.

**Symptom.** `maintenance start` reached one of three secondary nodes and was canceled. The cluster never left state 1, but a later promotion reported `possible-data-loss`.

**Cause.** That node kept the announcement of state 2. With the automatic policy the cluster passes through an announced state. With the manual policy it must not, and nothing withdrew it.

**Fix.** The leader commits a new version of the node set. A node that receives it from a state before the announced one forgets the announcement. That is safe because a switch counts only nodes with the
current version. Under the manual policy the arbiter records only forced states, since its record allows no switch there and cannot be withdrawn.

**Elsewhere.** A prepared sync-recover state is always the next state, so it cannot become obsolete.

**Test.** `TestCanceledMaintenanceKeepsManualPolicyProof`.

**Cost.** The withdrawal needs cluster version 4, because earlier nodes never forget.
