# The report's rule called absent payments retained, and present ones dropped

**Found by** a model-run independent test of disasters.

**How it showed.** The primary site crashed, restarted without its link, and was then lost. By the manual's rule, 7 absent payments had survived in one run, and 49 present ones were dropped in another.

**Cause.** `retained_versions` is exact for entries, and the manual applied it to requests. The promoted site can hold another attempt of a request, or an abort that the old site replaced.

**Fix.** The rule now decides only what the promoted site can know, from fields that the report already had, and the printed report says so. This narrows the manual's claim. No report can do better for those cases: the
secondary disks are the same whether the old site kept an unproven entry or replaced it, and they do not know the version that a later attempt got there. The keys decide, and so does `apply`.

**Test.** `TestRandomPaymentsReturnOnce` checks the rule for each acknowledged payment.

**Cost.** An application reads a key for each undecided write.
