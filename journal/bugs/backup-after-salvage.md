# A retry applied twice after the restore of a backup that followed a salvage

- **Found by** a model-run independent test of the storage fixes.
- **Symptom.** A salvage dropped a request ID, and a backup followed. In the restored cluster, the retry of a debit of 30 from 100 left 40.
- **Cause.** The backup had the write, but neither its request ID nor the range of lost IDs.
- **Fix.** A node refuses to copy the shard at a snapshot from before the end of those IDs' window, and names that time.
- **Rejected fix.** A restore could import the ranges. They have no key, so with another shard count they would refuse new writes in up to every shard, however old the backup.
- **Elsewhere.** Images and `dr import` carry the ranges in the shard's record. An `export` has no request IDs.
- **Test.** e2e: `TestBackupRefusesShardWithLostRequestIDs`.
- **Cost.** No backup for up to 11 minutes after such a salvage.
