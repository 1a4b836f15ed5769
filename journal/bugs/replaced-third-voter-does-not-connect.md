# A forced recovery dropped the writes on a replaced third voter

**Found by** an independent model-run test of [the third voter's outage log](third-voter-frees-outage-writes.md).

**How it showed.** Behind a cut link, the node of a third voter was drained, or was down for 12 s, and another node took the vote. Both primary replicas then lost their disks.
`dr recover` dropped every write of the outage in those shards: 338 of 2,113 and 301 of 4,770. Without the replacement, or with member changes before the cut, it dropped none.

**Cause.** A log-only member starts after the last change of the configuration, so the log of a successor does not connect to the secondary's. It copied the data only after `repair_after`.

**Fix.** A third voter copies the data at once if its image is beyond the entries that every member holds, or if it has freed the entries of the outage. That also covers a backlog
above 64 MiB, and the archive limit. Both runs on real processes then dropped no write.

**Open.** The copy needed a third of the disk to be free. It now needs an eighth, and a reserve above `disk-low`, because a full disk would refuse the puts of every shard on that node. It takes time.
A voter that restarted before it ended used to forget the gap, and waited for `repair_after`. The log now has a bit for each such shard, which is durable before the gap is.
 Pulling the earlier entries instead needs space too, and the replay of configurations that precede the member.
Entries cannot be applied without those before them, so no recovery can use such a log. `dr recover` [deletes it only after a confirmation](recovery-deletes-third-voter-log-unconfirmed.md).

**Elsewhere.** A third voter beside a secondary voter is unchanged, because that voter has the data and follows the log.

**Tests.** `TestRecoveryKeepsOutageWritesAfterLogGap`, `TestThirdVoterWithoutLogGapCopiesNoData` and `TestKnownIssueRecoveryDropsLogOfThirdVoterWithoutCopy`.
Three tests of a log-only replica at the archive limit, and `runWithUnassignedLeader` for its second third voter, now run with a tenth of the disk free, so that it stays log-only. Their checks are unchanged.
`TestThirdVoterCopiesDataAtArchiveLimit` bounds the archive and the log with the copy.

**Cost.** Those shards are copied within the primary site up to `repair_after` earlier. So are shards whose secondary learner lagged before the outage, although their voter may connect. No format changes.
The copies can fill a disk to seven eighths, so a long outage can end in refused puts sooner.
