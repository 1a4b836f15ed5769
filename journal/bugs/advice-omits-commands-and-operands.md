# The advice omitted two commands, and the operands of the others

- **Found by** a model-run independent test.
- **Symptom.** After the loss of a site, the dashboard named neither `dr fence` nor the real `dr promote`. Its other commands failed as printed.
- **Cause.** Only the `dr` commands knew the operands of a step.
- **Fix.** `nextstep.Step.ListOperands` supplies them to both. The advice has a placeholder for each that only the operator knows, and names both commands. That of a blocked switch has the flag of `dr force-async`.
- **Test.** `TestAdviceHasOperands`, `TestDashboardFollowsTheCluster` and `TestDashboardAroundPromotion`.
- **Cost.** None.
