# A refusal of `dr readmit` looked like a lost response

**Found by** an independent model-run test of the readmission.

**How it showed.** The controller refused because a node had not offered its store. The command exited 3, and said that the action may still take effect.

**Cause.** The refusal has the code `Unavailable`, so that commands repeat it. A lost response has the same code.

**Fix.** Such a refusal starts with `refused:`, and the command then exits 1. The code stays, because earlier commands repeat the call only on it.

**Elsewhere.** The controller's only other `Unavailable` follows an action that has begun.

**Tests.** `TestTemporaryRefusalHasKnownOutcome` and `TestReadmissionWaitsForNodeBeforeItsAdmission`.

**Cost.** None.
