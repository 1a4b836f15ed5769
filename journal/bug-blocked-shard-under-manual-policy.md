# Shards under the manual policy: no reads from a new leader, and no swap for a suspended learner

Found by the project's seed sweeps, and shown on real processes by a model-run independent test.

## Reads

- **Symptom.** Behind a cut link, the restart of one primary node ended the reads of its shards.
- **Cause.** A leader confirmed no read before it had committed in its term, which the two-site rule prevents.
- **Fix.** A leader holds every committed entry. If only no-ops lie between its commit index and its term, its state is current, and it confirms reads once a majority
  holds its first entry. The controllers' group has no two-site rule, so it is unchanged.
- **Tests.** `TestNewLeaderOfBlockedShardServesReads`, `TestNewLeaderOfBlockedShardServesNoStaleRead`. The Raft property test required a read index to cover committed
  no-ops too. It now requires every other kind of entry, and the script `read` has an uncommitted command.
- **Cost.** None.
- **Still open.** The fix does not cover a shard with an inherited command, which is the usual case under load (`TestKnownIssueUncommittedWriteBlocksReadsOfNewLeader`). The earlier
  leader may have acknowledged that command or not, so I4 allows neither value of its keys. Other keys would need an analysis of each command, including its effect on expiry.

## Writes: still open

- **Symptom.** A secondary voter loses its disk while the learner is down. The shard stays blocked after both return (`TestKnownIssueSuspendedLearnerCannotReplaceLostVoter`).
  Seed 15006223 of `TestRandomFaultsWithGuard` has the same cause. There the suspension was the first entry after a new leader's commit index, so it may have committed.
- **Cause.** The absent learner was suspended. Its resumption must commit on the secondary voter, whose disk is gone.
- **Rejected fix.** A resumption by a majority alone breaks I8. An empty directory does not prove that the voter's disk is destroyed. If that disk answers a promotion while the
  learner is silent, its log says that the learner never voted, and the verdict is `no-data-loss` without the learner's writes. A safe fix must first store the disk's retirement on
  a majority of the secondary nodes, and tell the leader so. `dr force-async` ends the block.
