# Reapplied writes were lost under `no-data-loss`

**Found by** a model-run independent test of verdicts.

**Symptom.** `dr reconcile apply` put 40 writes back behind a cut link. The primary site was lost. With the true highest state ID of all applications, the promotion reported `no-data-loss` without them.

**Cause.** The command received acknowledgments under the async state, and printed no state ID. The operator could not include it in the evidence.

**Fix.** Its summary has `highest_state_id`, also after an error. The manual counts such commands as clients.

**Elsewhere.** `import`, `restore` and `revert` had the same omission. `put`, `delete`, `txn` and `batch` print the ID.

**Test.** `TestApplyBehindCutLinkReturnsItsStateID`.

**Cost.** None.
