# Safety failures in the sweeps of cluster version 3

The scripts of the product's faults are in `test/sim/both_sites_loss_test.go`, and fail without the fixes.

| Seed | Fault of | Cause | Change |
|---|---|---|---|
| 6056550 (I2) | Product | A dead learner kept a shard's majority in the secondary site after a switchover. With the primary voter cut off, that majority committed in async and completed the floor, which describes only the secondary site | A both-sites response also waits until its leader knows that a primary replica holds the entry. A secondary replica with such a configuration refuses both-sites snapshot reads outside sync |
| 6043842 (I2) | Product | Every secondary disk was rolled back from state 4 to state 2. A consistent promotion removed writes that looked async, although a sync read had returned them. Old disks forget a floor in the same way | Nothing is removed while most disks are missing or not proven current. After a reboot, `--confirm-disks-intact` lifts the refusal |
| 6047770 (I15) | Product | The secondary voter's disk was lost, and the unavailable shard continued from a stale learner. The loss was unavoidable and its state ID was listed, but the report named no lost replica | A continued shard names its other members in the promoted site as `missing_members` |
| 6045463 (I4) | Check | A rejected addition was lost. Its repetition was executed, lost its leader, and replayed the same rejection. The check took that as proof that the original was retained, and kept it at its old time in the history | It counts as lost if no entry of the original is retained and the repetition has an earlier appended attempt |
| 6043596 | Check | An undo was uncommitted until the salvage demoted a lagging voter, and then succeeded. The listed loss is an upper bound, but the check required the undo to be skipped | If the undo was uncommitted, all keys must match the state with it, or all the state without it |
| 7069424 (I15) | Product | Both secondary disks were rolled back from a sync state, as in seed 6043842 | The same refusal |
| 7071784 | Product | The best log had acknowledged writes only in a damaged image. A shorter log had their entries, but no proof that they had committed, so the export omitted them | A partial export lists such entries as unproven, with their sums |
| 7065482 (I14) | Product | A missing node moved the point below the floor, where the history had expired. The refusal was necessary, but it named the history and not the node | The refusal says that a node is missing |
| 7061676 | Check | Two flipped bits in one table kept the engine of a stopped node from opening. The export correctly named that store | The check expects one error for each such engine, and still requires every lost write. The export does not use the log of such a store |
| 7072413 (I15, on 8396d97) | Product | The cause of seed 6043842: both secondary disks were rolled back. The replay was incidental | None. With only that refusal applied to 8396d97, the seed passes |
| 7068758 (I12, on 8396d97) | Product | A removed primary node had not received its removal, won an election, and appended in sync after an async response. The barrier ignored removed nodes | No barrier completes until the controller leader has seen every shard settled without the node (`TestBarrierWithRemovedLeader`). Layouts alone would not do: they no longer named it. For a deposed leader, see below |
| 7069769 (I14, on 8396d97) | Check | The link returned 54 ms after the loss of the primary site and before the fence. A delayed write arrived 23 ms after the lease had expired, which justifies the refusal | The test allows a justified refusal if the link returned before the fence, not only before the loss |
| 8108603 (I13, on 0247aa7) | Product | A leader was paused for 7 s between its admission and its first load report. A pause was measured between two loads, so it resumed and confirmed replicas behind a cut link | A pause is measured between any two reports. See `TestStatusAfterPauseBeforeFirstLoad` |
| 8089481 (I13, on 0247aa7) | Check | The secondary voter acknowledged two entries and was wiped before they committed. The check recorded only the committed entries of a lost disk, and took those two as never sent | It also records the uncommitted entries, and counts those that commit with the same index and term. See `TestStatusOfDiskLostBeforeCommit` |
| 8098301 (I9, on 0247aa7) | Product | A leader that reached only its log-only learner promoted it, committed with it, and was rolled back to before the promotion. The partner had the new configuration from that voter, and so no witness. The restarted replica ignored its absent "learner" and elected the partner | The candidate names its voters; see [forgotten voters](../design/forgotten-voters.md). Awaiting only log-only learners had fixed the seed, but not its class |
| 9007292 (I15, on 6d6312f) | Product | The surviving log showed the other secondary replica as suspended. In async that one was resumed, took the vote, held a both-sites read, and was lost. The report listed the sync state, but no missing member | If a log predates an async state, and a later sync state is listed or the log is incomplete at the floor, the shard names each disk that is absent since. Naming the suspended members would miss a new one; naming absent disks after every async state would exempt all shards from I15. See `TestUnknownVoterDiesWithPrimary` and `TestReportNamesUnlistedVoterBelowFloor` |

## Found by reading, and then reproduced

| Fault | Change | Script |
|---|---|---|
| A leader that had heard no controller promoted a removed learner | Heartbeats list the surveyed stores, and the gone ones if the receiver's topology is older. A survey counts only voters that list its stores. They repeat nothing from each other, so an abandoned survey needs no expiry | `TestUninformedLeaderDoesNotPromoteRemovedLearner`, `TestRemovalNeedsInformedMajority` |
| A paused leader was deposed and removed, and appended after the barrier (I12). The failure detector discounts pauses, so it still saw its voters | Peers ignore a removed node like a retired store. An append needs a majority's echoes of the last 2.8 s, without that discount, and the barrier waits longer | `TestRemovedLeaderAppendsNothingAfterBarrier`, `TestRemovedLeaderLosesItsVoters` |
| A member that was stored in the wrong site let one site commit in sync (I2) | Each replica takes the sites from the topology before it processes a message, and the leader then stores them | `TestMemberInWrongSiteIsCorrected` |

A configuration change alone would correct a site too late, since it needs a commit under the wrong rule first. If all voters turn out to be in one site, the shard
is blocked until the next async state moves a vote. Suspending a removed learner in the log would not do either: a leader with an old layout adds it again.

## Rejected, without building them

- Requiring a primary voter for every commit would stop ordinary async writes of such a shard.
- Refusing only if the state IDs are unbounded would fix seed 6043842 alone: no evidence about states bounds a forgotten floor.

## What remains

- Two former voters of one shard that both hear no controller still echo each other, so the removed one can append. Its term is obsolete on a majority, and on the
  secondary voter, without which a consistent promotion refuses.
- A continued shard also names a member that returned with a log that is no better. That [stays](fifth-review.md#two-errors-of-the-report), because nothing proves that its disk is current.

# A store with only a readable log: seed 76 of 02813b2

| Seed | Fault of | Cause | Change |
|---|---|---|---|
| 76 (I14) | Product | A checkpoint had released the entries of a store whose applied state did not open. The other disk was rolled back, but seemed to cover every majority, so the export named no shard | It names a shard whose commit index in that log is beyond the export (`TestExportNamesShardWhoseCommittedEntriesAreUnreadable`) |
| None; found by reading that fix | Product | A stored commit index is only a lower bound. A follower held an acknowledged entry above it, and a later term made its log unusable | The export compares the term and index of that log's last entry (`TestExportNamesShardWhoseLastEntryIsUnreadable`) |
| 18 of 379, with a temporary generator | Check | One disk was rolled back or had a flipped bit, and the other replica had unreadable records. The export named the shard as partial, but the check counted that replica as intact, and required writes from its unreadable records | As without a damaged disk, it requires what the replicas without unreadable records supply |

A sweep of 2e0eee7 had at least 48 more seeds with the symptom of seed 76. Those 48 pass on that commit with the two changes to the product.
Temporary generators favored link cuts, crashes and damage in the old primary site, and repeated each export without the engine of each store in turn.
Apart from the last row, about 7,200 such seeds had no failure. The 2,900 that ran without the second change did not find its fault either.

# A flipped bit in the wrong table: seed 12012248 of 3dd5879

| Seed | Fault of | Cause | Change |
|---|---|---|---|
| 12012248 | Harness | The bit flip excludes the `i`, `m` and `s` tables, whose damage requires a rebuild (I9), so it does not mark the disk as damaged. It took a table's kind from byte 3 of the file. In a compressed `s` table that was an S2 literal length, 0x65 or `e`. The node correctly detected the flipped bit. The same assumption skipped most compressed `c` tables, and tables whose first value has 128 bytes or more | The kind comes from the manifest (`TestFlipStoredBitSelectsOnlyRequestedKinds`). The check is unchanged |

# A client's report to rolled-back disks: seed 14005959 of 78ed312

| Seed | Fault of | Cause | Change |
|---|---|---|---|
| 14005959 (I8) | Product | Both secondary disks were rolled back from state 3 to 1. Each node computed the ceiling 2 from its disk, and discarded a client's true report of state 3. Nothing then refuted the operator's false statement of state 2 | A node whose disk is not current stores a report up to 99 states above its ceiling, and that report refutes an attested limit even above the coordinator's ceiling (`TestVerdictUsesClientReportAboveRolledBackDisks`). It is stored separately, so a false one does not replace a report within the ceiling, and the node omits it from the evidence while a current disk refutes it |
