# A drain or a repair deletes the last secondary copy of a shard

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** Both secondary nodes of a shard drain, and the link fails for 14 s before the copies end. Or both are down beyond `repair_after`, and return. Or one drains
  behind such a cut while the other is behind. The primary site is then lost during the catch-up.
- **Symptom.** The returning nodes deleted their replicas, and 116 of 256 sync writes were lost in each case. When the remaining log showed the drained node as suspended,
  the report said that the lost sync state was retained. Without the drain or the repair, nothing was lost.
- **Cause.** `planRemoval` removes an unreachable learner outside the layout without `isSitePopulated`, and a third voter makes the secondary voter such a learner.
  `assessShard` assumes that a current disk still has every replica that it has held.
- **Fix.** `isCopyRedundant` keeps an unreachable learner until a current member of its site, and two in all, hold the data and the latest configuration. A retired store is
  removed at once. A configuration of 16 members drops its newest surplus learner, so that failed successors cannot block the next one.
  The verdict names the later sync states of a shard whose best log lacks the marker of a consented state, which covers a leader of an earlier release from cluster version 3 on.
- **Elsewhere.** The same rule removed a primary replica whose successor was still log-only. `isSitePopulated` accepted a successor that was up to 1,024 entries behind,
  or that a new leader only presumed current. Both are fixed. For `dr import`, see [its file](import-deletes-secondary-copies.md).
- **Cost.** The kept member holds back the retain index like any absent member, and its drain ends only after the copy.
- **Tests.** `TestLinkCutDuringDrainKeepsSecondaryCopies`, `TestVerdictNamesSyncStateOfDeletedReplica`, and `internal/protocol/membership/removal_test.go`.
