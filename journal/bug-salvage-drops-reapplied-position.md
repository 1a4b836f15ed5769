# A salvage drops the position of `apply`

- **Found by** an independent model-labelled test of the operator's tools, on real processes.
- **Trigger.** After `dr reconcile apply`, an index block of request IDs is damaged on every replica. The operator confirms a salvage, and runs `apply` again.
- **Symptom.** The put of a hold applied twice, and the transaction that had deleted it was a conflict, so the hold existed beside its credit, in 2 of 2 runs.
  Without the salvage, the rerun changed nothing.
- **Cause.** From reading: the position is a record of `reapplicationPeriod`. `SalvagePatch.computeLostRequests` covers only the other periods, so a lost position reads as zero.
- **Status.** Open, and no fix was attempted.
- **Test.** `TestKnownIssueSalvageDropsReappliedPosition`.
