# Some role refusals were not logged

**Found by** a model-run independent test of the guards.

**Symptom.** A certificate with the read role wrote in an HTTP batch and through the Go client. Both writes were refused, and no node logged them.

**Cause.** Only the checks by path and by method had the log. A batch and a stream frame are checked later.

**Fix.** Those checks use the rate-limited log too.

**The same mistake elsewhere.** A gRPC batch had the same gap.

**Tests.** e2e/security: `TestRefusedWritesOfEveryInterfaceAreLogged`.

**Cost.** None.
