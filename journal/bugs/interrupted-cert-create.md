# An interrupted `cert create` could not be completed

**Found by** a model-run independent test of power loss.

**Symptom.** The second run failed for lack of `ca.key`, or exited 0 without an operator certificate.

**Cause.** It took the existence of `ca.crt`, the first of four files, for a complete first run.

**Fix.** The file `.incomplete` exists until the operator certificate does. A run that finds it completes those steps. Without it, a missing key or
operator certificate is never replaced.

**The same mistake elsewhere.** Every other identity writes its key before its certificate, and `cert rotate-ca` keeps the previous key usable.

**Tests.** ca: `TestInterruptedCreationIsCompleted`.

**Cost.** None.
