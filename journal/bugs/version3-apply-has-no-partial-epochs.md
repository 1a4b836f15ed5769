# A revert could return to the middle of a large transaction that was applied under cluster version 3

- **Found by** a model-labelled review of the fix that refuses such a time under version 4.
- **Symptom.** A revert or a restore to a time between two parts was not refused, and left only the first parts.
- **Cause.** A shard records the epochs of the parts only from cluster version 4 on.
- **Fix.** After a promotion under an earlier version, the node derives them when it reads: from the stored position for an unfinished transaction, and otherwise from the history.
  A snapshot counts as partial if it lies within consecutive reapplied writes, and those before it have the size of one part. That needs no new format, and covers an earlier release's `apply`.
- **Elsewhere.** A backup records the same range. A node that still runs an earlier release has no such check.
- **Cost.** The history has no transactions, so a time within the `apply` of over 1,000 small writes or 1 MiB to such a shard is refused too. `--allow-partial-transactions` accepts it.
- **Test.** `TestPartialEpochsOfVersion3Apply`.
