# Three suspicions about promotions that did not hold

A model-run independent review raised them. The judgments are model-labelled.

| Suspicion | Result | Evidence |
|---|---|---|
| A removed leader appends after the barrier | It does, if another former voter echoes it, and the entry can reach a former learner. But the barrier omits the node only after a configuration without it has committed. The chosen log has that entry, which conflicts with the late one. Without a voter that holds it, a consistent promotion refuses | `TestAppendOfRemovedLeaderAfterBarrierIsNotRetained` |
| `basis` is `proven` after `node trust-disk` | The waiver allows a vote, and is no input of the verdict. A disk counts as current only once each replica has seen a leader commit. A write that a false waiver loses in that election is gone before any promotion | `TestWaiverProvesNoDiskToPromotion` |
| A promotion matches reused node names | It finds the plan's nodes by the ID in each store, and compares the name only with those of the plan's own survivors, which differ from each other. A name of an earlier fence can only make it wait for one more node | Reading `activateProposal` and `chooseProposal` |
