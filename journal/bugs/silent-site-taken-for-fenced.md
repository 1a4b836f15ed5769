# A silent site was taken for one that had not rejoined

**Found by** a model-run independent test of recovery.

**How it showed.** After a promotion and a rejoin, `dr recover` and `dr import` ignored a secondary site that was restarting, and dropped 27 of 100 sync writes.
`dr fence` and `dr promote` exited 0 with the previous promotion.

**Cause.** "Awaiting rejoin" was inferred from two observations: a promoted node answers, and no node of the other site does.

**Fix.** Each node stores the rejoin as soon as a layout names the fenced site. The record precedes every entry that adds a member there.

**Elsewhere.** All four commands share the one function. The status and `node purge` use the controllers' own record.

**Test.** `TestSilentSiteThatHasRejoinedIsRequired`; mutation `rejoin-record`.

**Cost.** One field in a record, which older binaries ignore.
