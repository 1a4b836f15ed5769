# The report's rule called absent payments retained, and present ones dropped

**Found by** a model-run independent test of disasters.

**How it showed.** The primary site crashed, restarted without its link, and was then lost. By the manual's rule, 7 absent payments had survived in one run, and 49 present ones were dropped in another.

**Cause.** `retained_versions` is exact for entries, and the manual applied it to requests. The promoted site can hold another attempt of a request, or an abort that the old site replaced.

**Fix.** The rule now decides only what the promoted site can know, from fields that the report already had, and the printed report says so. This narrows the manual's claim. No report can do better for those cases: the
secondary disks are the same whether the old site kept an unproven entry or replaced it, and they do not know the version that a later attempt got there. The keys decide, and so does `apply`.

**Test.** `TestRandomPaymentsReturnOnce` checks the rule for each acknowledged payment.

**Cost.** An application reads a key for each undecided write.

## Every dropped transfer was undecided

The rule above called a transfer undecided whenever one of its versions was not retained, because an earlier attempt might have all its prepares. That attempt needs an intent in each shard at the end of the retained log.
The survey now reports the shards that have none, and no unapplied step, as `transactions_settled`. A part that is not retained there is absent (`TestReportDecidesDroppedTransfer`, and the rule of `TestRandomPaymentsReturnOnce`).
On real processes, a crash during a burst of 6,000 payments in 16 shards left no shard settled: in six disasters, the rule misjudged no payment, and left 93 to 97% undecided.

An earlier attempt can commit only if its home has its prepare, and only the home has the request ID. So each unsettled shard now lists the request IDs of its own intents and unapplied prepares, and any other request with a dropped part is absent
(`TestReportDecidesTransferBesideOpenAttempt`). A node lists at most 64 KiB, which bounds the plan. In six more of those disasters, the rule misjudged no payment, and left 45 to 63% undecided.

## Programs with the first rule

A program that followed the first rule still got wrong answers, because the field had kept its name. The printed report now has `retained_versions` only where that rule is exact, and `inexact_retained_versions` elsewhere.
Such a program then finds a shard without ranges, for which the manual has always said to read a key (`TestReportMarksInexactShards`).
