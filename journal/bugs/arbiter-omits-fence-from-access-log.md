# The arbiter logged neither a fence nor a refused call

**Found by** a model-run independent test.

**How it showed.** After `dr fence`, no line of the arbiter's log named the operator's certificate.

**Cause.** Its gRPC service checked roles and revocations itself, without an `access.Guard`.

**Fix.** It uses a guard, like every other server. The operations are `arbiter.fence`, `arbiter.query` and, only if refused, `arbiter.record`.

**Test.** `TestArbiterLogsFenceAndRefusal`.

**Cost.** None.
