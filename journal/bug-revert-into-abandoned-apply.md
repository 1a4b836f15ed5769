# A revert returns to the first parts of an abandoned `apply`

- **Found by** a model-run independent test of the backup and recovery fixes.
- **Symptom.** An `apply` was killed, writes were resumed with `--confirm-data-loss`, and a revert removed its first parts. A revert to a time after the kill then exited 0 with 20 credits and no debit.
- **Cause.** Once a client has written, the partial snapshots of an unfinished transaction end at its latest part.
- **Fix.** Open. Without that end, every later backup would be refused. A fix needs a replicated record of the epoch of that first write.
- **Elsewhere.** A backup records the same range of snapshots.
- **Test.** `TestKnownIssueAbandonedApplyHasNoPartialEpochs`.
