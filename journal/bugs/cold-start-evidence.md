# The cold-start check accepted outdated evidence, and refused sufficient evidence

**Found by** model-labelled readings of the check, and by seed 21000174 of `TestRandomOperatorErrors`. Simulations confirmed each case.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Restarted primary nodes served after a fence of the secondary site | The link delivered reports from before the fence, and the check used their arrival | A report returns the leader's clock from its last directive, which must follow the restart | `TestDelayedReportsReadmitNoOldPrimary` |
| The same, 15 s after `dr confirm-no-promotion` | A confirmation without a running node never ended | It covers only a first start within 10 s | `TestConfirmationCoversNoMuchLaterStart` |
| With one of two secondary disks replaced, no node was admitted after a stop of the primary nodes | The check needed a majority of intact disks, and the new disk needs an admission | Half of the set suffices if every node that the site has had answers without a fence. A silent one could have been promoted with an adjacent version of the set | `TestColdStartWithOneOfTwoSecondaryDisks` |

**Elsewhere.** The arbiter's answers already count from the time of their request. Reports of an earlier binary, and those from the leader's own site, still count from their arrival.

A script that restarts every primary node behind a cut link, heals it and cuts it again at once sometimes waited for admission. That wait is intended: no secondary report arrived in between.

**Cost.** About 25 bytes in each report, and 10 in each directive. A cold start takes up to one more report interval of 250 ms. A confirmation must be repeated if no node starts within 10 s.
