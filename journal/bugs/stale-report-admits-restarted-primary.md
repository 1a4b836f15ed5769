# The reports of killed processes admitted a restarted old primary

**Found by** a model-run independent test of [the cold start](restarted-primary-serves.md).

**Symptom.** Behind a cut link, all primary storage nodes were killed. A script fenced, promoted and restarted them within 0.4 s. Both sites paid out the same balance.

**Cause.** A report counts as fresh for 750 ms, so the killed processes and the unreachable secondary site still ruled out a promotion.

**Fix.** A restarted primary node is admitted only on reports that arrived after its own first one.

**Elsewhere.** A restarted controller leader has no earlier reports.

**Test.** `TestImmediatelyRestartedPrimaryWaitsForConfirmation`. The setup `recoverFromLaggingReplica` relied on the fault, and now confirms that no promotion took place.

**Cost.** Such a node serves up to 250 ms later.
