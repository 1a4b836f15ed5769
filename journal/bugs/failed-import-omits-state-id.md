# A failed import did not print its state ID

**Found by** an independent model-run test of the clients.

**How it showed.** Behind a cut link, `import -o json` wrote a key in async, and then exited at an invalid line. It printed no `highest_state_id`, which the operator must include in `--highest-acked-state-id`.

**Cause.** Only the summary had the ID, and a failed command prints none.

**Fix.** The error names it.

**Elsewhere.** An incomplete `restore` or `revert` had the same fault, and names the ID too. `dr reconcile apply` prints its summary after a failure.

**Tests.** `TestFailedImportNamesItsStateID` and `TestInterruptedRevertNamesItsUndo`.

**Cost.** None.
