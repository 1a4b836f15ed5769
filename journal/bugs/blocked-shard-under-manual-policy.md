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

## Reads beside an inherited command

- **Symptom.** The first fix did not cover a shard with a waiting write, which is the usual case under load.
- **Fix.** The analysis moved from Raft to the node. Raft confirms a read with the uncommitted index of the leader's first entry. The node lowers that to its commit index if no
  inherited command writes or expires the key, or a key with the scan's prefix. A salvage, a forced recovery and any other kind of command count as changing every key.
- **What must wait.** The earlier leader may have acknowledged the command or not, and the successor cannot tell. I4 requires the new value in the first case and forbids it in the
  second, so no answer for those keys is right.
- **Elsewhere.** [Expirations](expiry-blocks-reads-without-arbiter.md). A read whose confirmation arrived before the acknowledgment of the first entry waited for the next read; it no longer does.
- **Tests.** `TestUncommittedWriteBlocksOnlyReadsOfItsKey`; mutation `inherited-key`.
- **Cost.** A leader that gets a read before its first commit decodes its inherited entries once.

## Writes

- **Symptom.** A secondary voter loses its disk while the learner is down. The shard stayed blocked after both returned.
  Seed 15006223 of `TestRandomFaultsWithGuard` had the same cause. There the suspension was the first entry after a new leader's commit index, so it may have committed.
- **Cause.** The absent learner was suspended. Its resumption must commit on the secondary voter, whose disk is gone. The new disk was not admitted either, because the shard needed the old one.
- **Rejected fix.** A resumption by a majority alone breaks I8. An empty directory does not prove that the voter's disk is destroyed. If that disk answers a promotion while the
  learner is silent, its log says that the learner never voted, and the verdict is `no-data-loss` without the learner's writes.
- **Fix.** The new disk is admitted if the suspended learner holds every committed entry. The controllers confirm the retirement once every majority of the site has a node that stores
  it, not counting nodes whose own retired disk could still answer for them. Every promotion then misses that voter, so the leader resumes and swaps the learner by a majority.
- **What must wait.** While most of the site is down, or has just had its disks replaced, old disks can form a majority that knows nothing. Then only `dr force-async` is safe.
- **Elsewhere.** The same steps run behind a pending joint configuration. A voter whose node stays down is not retired, so it still needs a start with an empty directory.
- **Tests.** `TestSuspendedLearnerReplacesLostVoter`, `TestLearnerWithInheritedSuspensionReplacesLostVoter` (the seed), `TestSuspendedLearnerWaitsUntilSiteKnowsOfRetirement`; mutation
  `confirmed-retirement`. The random tests no longer force async for a suspended learner, unless most of its site's disks were damaged.
- **Cost.** One controller commit for each replaced disk, and four protocol fields. It needs cluster version 4.
