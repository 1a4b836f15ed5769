# `node remove` in async discards the last secondary copy of sync writes

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** A secondary node drains while its partner is stopped, and the link fails. The drain exits with the advice "start or remove" for every secondary node, and the operator removes
  the drained one, which needs no confirmation. The link and the partner return, and the primary site is lost during the catch-up.
- **Symptom.** 130 of 256 sync writes were missing, in 2 of 2 runs. The report was true, and `dr reconcile` of the removed node's disk exported all 130. Without the removal nothing was lost,
  but in that run the catch-up had ended before the loss.
- **Cause.** From reading: `checkMajoritiesWithout` protects the secondary site's copy only in sync, and `findMoveBlocker` advises the removal of nodes that are only cut off.
- **Status.** Open, and no fix was attempted.
- **Test.** `TestKnownIssueRemovalInAsyncDiscardsLastSecondaryCopy`.
