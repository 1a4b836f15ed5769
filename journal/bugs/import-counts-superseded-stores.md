# An import counted replicas that proved nothing

**Found by** a model-run independent test of verdicts and of recovery.

**How it showed.** Without `--confirm-data-loss`, `dr import` returned shards to their state before a promotion, or dropped the writes of a running third voter.

**Cause.** It required a majority of the voters in the best log. A promotion or a recovery replaces those voters without their consent. A log-only voter
counted although its entries were not imported.

**Fix.** The best log must have the recovery number in which the shard last served, by the promotion's plan and the controllers' record. A log-only voter
that is ahead does not count. The refusal precedes any change of that shard.

**Elsewhere.** Stores from before a `dr recover` or an earlier import had the same effect. The controllers now record both, and keep that across a promotion.
The ranking of logs, which promotions and exports share, now compares recovery numbers before indexes.

**Test.** `TestImportDoesNotCountSupersededStores` and `TestImportDoesNotCountThirdVoterWithLaterEntries`; mutation `import-superseded-store`.
`TestRepeatedImportReusesNoVersion` now expects the refusal, and then confirms the loss.

**Cost.** From cluster version 4 on, a dry run needs the controllers. Before it, only a promotion is detected.
