# A promotion of very old disks reuses state IDs (open)

**Found by** a model-run independent test of the journal's assumptions, as a suspicion. A simulation confirmed it.

**How it showed.** Every secondary disk was rolled back by 37 outages, and the primary site was lost in state 112. The new generation started with state 107. The report stayed true: it
said that any later state may be lost, and retained no version of the lost write. The old site rejoined.

**Cause.** A promotion of unverified disks skips 99 states.

**Why no fix exists.** The survivors are the same after any number of forgotten outages, so every ID that they choose is too low for some history. A larger skip only moves the bound, and
amendments list each skipped ID for each shard.

**Test.** `TestKnownIssueOldDisksReuseStateIDs`.
