# A revert returned to the first parts of an abandoned `apply`

- **Found by** a model-run independent test of the backup and recovery fixes.
- **Symptom.** An `apply` was killed, writes were resumed with `--confirm-data-loss`, and a revert removed its first parts. A revert to a time after the kill then exited 0 with 20 credits and no debit.
- **Cause.** Once a client had written, the partial snapshots of an unfinished transaction ended at its latest part.
- **Fix.** The shard records the epoch of that first write, and they end there. Later snapshots have the state that the operator confirmed, and refusing them would refuse every later backup.
- **Elsewhere.** A backup records the same range of snapshots. A second promotion that retains the first parts lets clients write too, and gets the same record.
- **Cost.** A shard's first client command after a promotion reads up to four more records.
- **Test.** `TestAbandonedApplyIsPartialUntilFirstClientWrite`.
