# A salvage ends the hold of a partly applied transaction

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** `dr reconcile apply` is interrupted within a large transaction, and a salvage then drops its position.
- **Symptom.** `dr resume-writes` and `export` exit with 0, although the shard has only the first parts. The salvage lists no key of it, and a rerun lists it as `progress_lost`. Clients saw 1,001 credits and no debit in 2 of 2 runs. Without the damage, `dr resume-writes` was refused.
- **Cause.** From reading: `findPartialTransaction` and `FindPartialEpochs` read the position, but not the mark of `lostPositionSuffix`.
- **Fix.** `HoldQuery` is refused after a salvage of the position, until a `HoldRelease` or a client's command.
- **Open.** `export` still accepts the partial snapshots: `TestKnownIssueSalvageDropsPartialEpochs`. The mark does not have their epochs, so a refusal would cover every snapshot since the promotion. That was not attempted.
  A client's command does not read the mark, because replicas of version 3 would diverge. So a shard that has no leader during `dr resume-writes` accepts writes afterwards.
- **Test.** `TestSalvageKeepsHoldOfPartialTransaction`.
  The script passes on real processes (one run).
- **Cost.** `dr resume-writes` is also refused if the lost position was between two transactions.
