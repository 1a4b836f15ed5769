# `apply` passes the transactions of a merged conflict

- **Found by** an independent model-labelled test of the operator's tools, on real processes.
- **Symptom.** The merged transaction of a rebuilt disk had a conflict. An export from all disks then had 100 single transactions. Its `apply` counted all as passed and exited with 0, although 99 were absent.
- **Cause.** The conflict moved the shard's position past all of them, and its records have only the merged version. A passed transaction without a record counted as applied.
- **Fix.** A shard records the range of positions that each merged transaction has passed, and whether it had a conflict. A transaction within such a range is an `earlier_conflict`.
  It cannot return, because later transactions may already be back.
- **Elsewhere.** A merged transaction in parts keeps the start of its first part. Unproven transactions pass no position. Removed transactions have only one export.
- **Test.** sim: `TestTransactionsOfMergedConflictAreListed`.
- **Cost.** One record for each merged transaction, and at least one more read for each passed one.
- **Open.** Replicas of cluster version 3 would not store the record: `TestKnownIssueVersion3PassesTransactionsOfMergedConflict`. Without it, the shard cannot tell an insert that the merged
  transaction includes from an earlier one whose key was then deleted.
