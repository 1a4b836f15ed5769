# Eight seeds of 33ddf2a

Each change was first applied to that commit, so that the seed kept its schedule up to the fault.

## Faults of the product

| Seed | Cause | Change | Script |
|---|---|---|---|
| 6048450 | A removed learner heard no controller, kept replicating, and was swapped in for a dead voter. Another voter had been retired, so the majority ended when the learner heard of its removal (I11) | A removed, retired or surveyed store takes no vote. The survey lasts until the removal is applied, so a leader that has answered it always knows one of the two | `TestRemovedLearnerTakesNoVote` |
| None; found by reading the same code | A removed voter that still answered counted towards the majority in the survey for the next removal | The survey uses the same predicate | `TestRemovedVoterDoesNotJustifyNextRemoval` |
| 6057555 | The secondary replica rebooted before it had the entry that returned its vote, and a primary voter was wiped. It rightly withheld its vote (I9). But only voters raised `disk-unverified`, so the status never named the waiver, and advised a forced recovery | A learner raises the alarm once a candidate has asked it | `TestAlarmNamesLearnerThatWithholdsVote` |
| 6049662 | In async, both secondary disks were retired, and the primary site was lost before the refill. The refusal was right, but said that no node had answered | The error names the nodes with empty directories | `TestFenceNamesNodesWithEmptyDirectories` |
| 7071437 | A disk hung during its first admission, and was retired. The process still reported no store serial, so it was admitted again with serial 2. It completed the first admission, and was then neither up nor told to rebuild | An admission does not cover a process that reports a lower store serial, so that process discards its disk | `TestRetirementDuringFirstAdmission` |

A node that had heard neither the survey nor the removal could still become the leader, and swap the removed learner in. [Heartbeats now tell it](seed-sweeps-safety.md#found-by-reading-and-then-reproduced).

## Faults of the checks

These seeds pass with the product of 33ddf2a unchanged. They have no scripts.

| Seed | Cause | Change |
|---|---|---|
| 6055018 (I13) | `unreplicated_write_count` counts what never reached the secondary site. A voter received an entry and was rolled back before the next sample, and the sample of a lost disk did not raise the highest index that its site had held | It does now. The bound of 5 s and the check of `single_site_write_count` are unchanged |
| 6043456, 6048528 (I14) | A flipped bit made records unreadable in the only surviving replica with the whole log. The design allows that refusal, but the check knew only the other kinds of damage | A flipped bit justifies it only if a scan of the promoted site's disks finds an unreadable key, request ID or history record |
| 6048229 | The leader was in the secondary site, committed with a log-only voter, and missed the promotion. The manual and the status ask for its directory, but the harness passed only the old primary site's | It adds such a directory, but only if that has an entry which the old site holds on log-only replicas alone. Every lost write is still required |
| 6049662 | The harness ended a run without an intact majority only after `ErrNoMajority`. With no intact node at all, the error is `ErrUnreachable` | It accepts both, under the same condition on the disks |
| 6049756 | Both current replicas were damaged, and no disk had the eight entries after the two intact ones. Only a salvage ends that, and `TestRandomFaultsWithThirdVoters` lacked this step of `TestRandomFaults` | Both share it. Its condition is narrower now: an entry on a log-only replica rules it out too |

In 6043456 an intact replica was two entries behind. Sending it those entries before the export would avoid the refusal; that is not built.

# Corrupt replicas in imports, and a lost commit index: seeds of 0247aa7

| Seed | Cause | Change | Script |
|---|---|---|---|
| 8091448 | A node that had missed the promotion was granted the import of a shard whose state it could not read. A grant ended only with the import, so the controller refused `dr import` from the intact disks for as long as that node ran | The node releases the grant, and its process does not read that shard again | `TestCorruptLateReplicaDoesNotBlockImport` |
| 8102796, first causes | The same grant. After that, `dr import` failed at the best store without trying another | It falls back to the stores whose log ends with the same entry. A shorter log would lose writes, so that choice stays with the operator | Now `TestImportCombinesCorruptStoreWithShorterLog` |
| 8102796, last cause | Both remaining replicas with data have corrupt values, and neither can apply entry 122. A salvage needs a running replica and an import needs an intact one, so the shard stays unavailable | The import [salvages](../design/salvage.md#without-a-leader), which replaces the fallback above. With both changes on 0247aa7, the seed confirms the loss of two keys and a request ID, and passes | `TestImportSalvagesShardWithoutIntactReplica` |
| 8107025 (harness) | With the manual policy, the leader committed the learner's suspension and lost its commit index in a power loss. The secondary voter's disk was rolled back and retired. Only async ends that, but the harness read the suspension from the leader's committed configuration, and forced nothing | It also reads the last configuration that any replica has committed. A suspension that never committed still forces nothing | None |

# Lagging survivors: seeds of 6d6312f

All are faults of the product. Each change was first applied to that commit. The scripts are in `test/sim/lagging_survivor_test.go`, and fail without the changes.

| Seed | Cause | Change |
|---|---|---|
| 9004892 | The promotion's partner was damaged, and so pulled images only from the members of its own configuration. That lacked the new leader, and its only reachable member had deleted the replica | A replica whose configuration lacks the leader uses the ordinary catch-up first. Adding the leader to the sources would not help if that is damaged too |
| 9000231 | A log-only leader had appended its no-op, and both primary replicas with data ended before the promoted log. The export replayed entries only on a replica that reached its cursor, so it called the shard partial | Entries from another store extend such a replica to the cursor. A rest without commands needs no keys at all |
| 9017152 | The listing took a key from the lagging partner. The plan then committed the forced configuration, after which only the start of a later epoch proves that the partner's last entry was retained. No epoch had started, so the loss grew | The coordinator keeps the listing's proof. The other versions in the history prove nothing, because a restore or a reconcile writes old ones. The first guess, an expired history, was wrong |

Temporary generators then favored the ingredients of these seeds and of 9007292: long outages of one node, link cuts, small archives, and damage just before
the promotion. About 4,200 such seeds had 9 failures, all with damage. The first row came from reading.

| Failures | Fault of | Cause | Change |
|---|---|---|---|
| 0 | Product | The history expired between a salvage's listing and its confirmation, so the loss grew | A damaged replica keeps it unless space is low (`TestSalvageTakesOnlyUnchangedKeysFromLaggingReplica`) |
| 1 | Product | A partial export skipped a damaged archive, although another store had those entries | It chooses a store again (`TestPartialExportListsEntriesOfDamagedArchiveFromOtherStore`) |
| 7 | Check | The search for a second equal replica read a damaged node that had missed the promotion | Only serving nodes count |
| 1 | Check | The expected keys of a salvage came from a leader without the history for an undo, which the target had executed | They then come from the target |
| 1, in a further sweep | Product | Writes after the listing split a lost range into over 100 parts. The merge joined them, also across keys that the exact listing had excluded, and so the loss had grown | It joins only within the confirmed loss (`TestSalvageAfterManyWritesIntoUnreadableRange`) |
| 1, in that sweep | Product | The listing took a key as known that a pending entry deleted. Once applied, the delete was indistinguishable from the unreadable range around it | The listing includes such keys (`TestSalvageListsPendingDeleteInUnreadableRange`). A delete after the listing still needs a new one |
| 2, in that sweep | Product | A new learner was still empty on a current disk. It reports no log, so a consistent promotion takes it as missing and refuses, which the check finds unjustified | A node [reports its empty replicas](../design/consistent-point.md#which-refusals-the-simulation-accepts) (`TestEmptyLearnerHoldsNoSyncWrite`). Seed 9301344 had the same cause and passes; these two were not replayed |

The further sweep had about 2,100 seeds.

# A trimmed archive, and what survivors know: seeds of 04c9db8

Each change was first applied to that commit. The rows without a seed came from comparing each refusal of the product with its check.

| Seed | Fault of | Cause | Change |
|---|---|---|---|
| 10005684 | Product (I11) | Both current replicas had found their damage, and then trimmed their full archives. The intact replicas needed those entries, and no replica could supply an image | A damaged replica keeps its archive, like a log-only one (`TestDamagedReplicaKeepsFullArchive`). The seed first passed with a wrong fix, which had only changed the schedule. It was therefore also replayed with the fix limited to that shard and term |
| None | Harness | Damage can also follow the trim. `TestRandomFaultsWithThirdVoters` then required a write before its own salvage | It uses the availability check of `TestRandomFaults`. That alone would have hidden the fault above, and the seed passes without it |
| 10005830, 10011661 | Check | The voter held the marker, but not its commit index, and the suspended member was missing. Another leader could have given that member the vote in async and replaced the marker | Only a committed marker counts (`TestUncommittedMarkerDoesNotProveSuspension`) |
| 10007661, 10009371 | Check | It excluded a store whose retirement no survivor had received, and used a node set that only the missing node had stored | Both come from the survivors. A shard whose last holder has stopped since its response may also lack a sync write |
| None | Check | A wiped disk no longer counted as missing after its rebuild. But a member without a replica may have passed its vote to that disk | It counts if it was replaced since the last sync-recover state began (`TestReplacedDiskJustifiesRefusalForMemberWithoutReplica`) |
| None | Product | With most disks unverified in sync-recover, the refusal named the order, and not the disks that an operator can confirm | It names the disks (`TestRefusalNamesDisksThatMayHaveForgottenConsent`) |
| None | Product | An unproven order lowered the point below the floor, and the refusal named the expired history | It names the order |

# Two seeds of 2664001

Both were open at that commit; bug-removed-leader-never-learns.md has the fix of the second. The descriptions come from the final states only.

| Seed | Final state | Suspect |
|---|---|---|
| `TestRandomFaultsWithGuard` 15006223 | With the manual async policy, shard 0 stays blocked. Its secondary voter n5.1 has a new disk, and its learner is current, but the leader of term 2051 has committed nothing and never swaps them | The rules for a change of members before a leader's first commit, or the new ones for making a learner a voter |
| `TestRandomFaultsWithThirdVoters` 15025047 | n1 keeps a replica of shard 0 as the leader of term 2, although the shard is in term 1035 and none of the replicas that it knows exists any more. The current members commit. The status says that one shard is unprotected | No remaining peer tells that replica of its removal |
