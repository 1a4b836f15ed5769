# A resolution erases a later dropped write that a client has retried

**Found by** a model-run independent test. Version 5 has it too.

**How it showed.** A promotion dropped a credit of 900, its revert to 100, and a payment of 7, which the client then retried. `apply` listed only the revert, and its resolution left 100 instead of 107, in 8 of 8 accounts. A put in place of the revert had the same effect.

**Cause.** A transaction whose request the promoted site has executed is skipped, even if it depends on a conflict. The resolution of that conflict then replaces the value that has the retry.

**Fix.** Open.

**Test.** `TestKnownIssueResolutionErasesRetriedLaterWrite`.
