# A retry applied twice after a salvage

**Found by** a model-run independent test of the limits that this journal admitted.

**Symptom.** The block with a request ID was damaged on all four replicas. After the salvage, the retry of a debit of 30 from 100 left 40.

**Cause.** The salvage deleted the unreadable records and kept no trace of them, so a lost ID looked like a new one.

**Fix.** The shard's replicated record keeps the lost ranges of IDs until their deduplication window has ended (`kv.lostRequests`). A command with such an
ID and no record fails as `partly_reverted` with an unknown outcome. The writes of `restore` and `revert` are exempt.

**The same mistake elsewhere.** `dr import` merges damaged replicas without a leader, and now stores the ranges too. So does the second execution after a
revert, whose own record may be the lost one. A backup does not carry the ranges, so it [is refused](backup-after-salvage.md) meanwhile.

The ranges first ended by the timestamps of log entries, so a leader whose clock was ahead ended them early. They now last for 11 minutes of the monotonic clock that
expires keys. The leader stamps an entry every 5 s meanwhile, so they also end in a shard without writes.

**Tests.** kv: `TestRetryOfLostRequestIDFails`, `TestRetryOfLostRequestIDFailsDespiteClockOffset`. sim: `TestLostRequestIDsEndByElapsedTime`.

**Cost.** A new ID in a lost range is refused too (`TestLimitSalvageRefusesNewRequestIDs`). That can be every ID of the shard. The 11 minutes count from the salvage,
because only a wall clock knows the time since the last write of a stopped shard. The record needs cluster version 4.

[No fix can accept such an ID](limit-new-request-id-after-salvage.md).
