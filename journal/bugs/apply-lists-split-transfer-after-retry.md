# `apply` lists a split transfer that a retry has executed

- **Found by** `TestRandomRecoveries`, in one of 150 new seeds.
- **Symptom.** A plain promotion kept one part of a transfer. A revert removed it, and the client's retry executed the whole transfer. `apply` then listed the dropped part as `parts_missing`.
  The balances are right.
- **Cause.** Not traced. The export has only the dropped part, and `apply` probably decides on that before it looks for a later execution.
- **Fix.** None yet.
- **Test.** `TestKnownIssueApplyListsSplitTransferThatRetryExecuted`.
