# The ledger's checker ignored a write that a resolution repeats

**Found by** seed 9 of the random recoveries, on a branch that changed the values of recovery tokens.

**How it showed.** After `dr conflicts resolve`: "no order of the writes and expiries explains a quota".

**Cause.** A promotion dropped an addition A, a put P and an addition B of one counter. A client retried B. The operator then resolved A, P and B in that order.
P erased the retry of B, so the resolution of B [repeated that write](../../docs/operating/reconcile.md#apply). The counter was P + B, as in the old site.
The checker dated B by its first answer, which was that of the retry. So it expected that P had replaced B for good.

**Fix.** `findQuotaWriteEnd` dates a write by its resolution, only if the resolution of an earlier put of that counter lies between its previous execution and that one.
Every other history has the same verdict as before.

**Test.** `TestQuotaWriteIsRepeatedOnlyAfterErasure` has that history, and five similar ones that remain violations.
