# An interrupted `dr reconcile removed` printed "nothing is promoted"

- **Found by** a model-run independent test of 442095aa.
- **How it showed.** When a node stopped answering during that export, the error said that nothing is promoted, although the promotion had ended earlier.
- **Cause.** Those words were part of `failover.ErrSurvivorLost`, which the export shares with the promotion.
- **Fix.** `PromoteSecondary` adds them to its own errors.
- **Test.** `TestLostNodeEndsExportAfterOneTimeout`.
