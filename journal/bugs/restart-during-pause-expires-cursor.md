# Restarts during a pause of the feed expired its cursor

**Found by** a model-run independent test.

**How it showed.** A secondary node was down for longer than `feed_retention`, and the other processes restarted meanwhile. About 1 s after the end of the pause, the consumer got `snapshot_expired`.

**Cause.** A new controller leader has no floor of the feed during a pause. A restarted node stored no sample for that unknown floor, so its first sample was the floor after the pause.
The test of [the earlier fix](feed-pause-unreported-and-expires-cursor.md) passed because its consumer read its two changes within that second.

**Fix.** A node that knows no floor 5 s after its start keeps all its records until `feed_retention` after it learns one.
A restart in the last 5 s of a pause, or after it, still forgets the pause. That needs stored samples, which were not built. To keep all records after every start would cover it too, but
each rolling restart would then double the records, and a node that restarts more often than `feed_retention` would expire none.

**Test.** `TestPauseBeyondRetentionKeepsCursor`, whose consumer now returns 8 s after the pause, `TestRestartDuringPauseKeepsRecordsForRetention`, `TestOrdinaryRestartDelaysNoFeedExpiry` and `TestKnownIssueRestartAfterPauseExpiresCursor`.
