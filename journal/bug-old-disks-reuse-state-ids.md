# A promotion of very old disks reuses state IDs (open)

**Found by** a model-run independent test of the journal's assumptions, as a suspicion. A simulation confirmed it.

**How it showed.** Every secondary disk was rolled back by 37 outages, and the primary site was lost in state 112. The new generation started with state 107. The report stayed true: it
said that any later state may be lost, and retained no version of the lost write. The old site rejoined.

**Cause.** A promotion of unverified disks skips 99 states.

**Why no fix exists.** The survivors are the same after any number of forgotten outages, so every ID that they choose is too low for some history.

**Attempt.** A skip of 999,999 states passed the test. But a report lists each possibly missing ID for each shard, and a later promotion does not know which IDs were skipped. When the promoted
site was lost between the rejoin and sync, the report for 4 shards listed 1,000,006 IDs in 33 MB. At 20,000 shards no node could store that plan. A harmless reuse would thus have become
a failed promotion, and the change was withdrawn. It needs reports with ranges of IDs, which changes their public format.

**Test.** `TestKnownIssueOldDisksReuseStateIDs`.
