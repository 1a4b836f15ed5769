# A late `apply` after a version 3 promotion makes earlier snapshots count as partial

- **Found by** a model-run independent test of the fix that derives partial snapshots under cluster version 3.
- **Symptom.** One small transaction was applied later than `history_retention` after the promotion. A revert to 3 s before that `apply` was refused as within it.
- **Cause.** If a shard's oldest retained change is a reapplied write, the node assumes that the history of earlier parts has expired.
- **Fix.** Open. Version 3 records no parts, and an expired first part that only deleted keys leaves neither history nor values, so the node cannot always tell the two cases apart.
  Without the assumption, a revert into an `apply` that was interrupted for longer than `history_retention` would leave a part of a transaction and exit with 0. The refusal changes nothing, and `--allow-partial-transactions` overrides it.
- **Elsewhere.** A backup records the same range of snapshots.
- **Test.** `TestKnownIssueLateVersion3ApplyMarksEarlierSnapshots`.
