# `apply` lists a split transfer that a retry has executed

- **Found by** `TestRandomRecoveries`, in one of 150 new seeds.
- **Symptom.** A plain promotion kept one part of a transfer. A revert removed it, and the client's retry executed the whole transfer. `apply` then listed the dropped part as `parts_missing`.
  The balances are right.
- **Cause.** Only the home looked for a retry, and the export lacks a home that the promotion has kept.
- **Fix.** Without a home to ask, each other shard looks for the receipt of a retry. The transaction is skipped if every absent part has one that no revert covers.
- **Test.** `TestApplySkipsSplitTransferThatRetryExecuted`.
