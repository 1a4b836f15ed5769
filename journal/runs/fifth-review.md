# A fifth review of changed checks and code

This review is model-labelled, by a reviewer that wrote none of these changes. It covers af52ba6 to e368c9d, and f2e4ce1 to f2dea71. It did not read the move of repair and checkpoints
out of the partition, or the changes to overload control beyond the request queue and the limit on dials.

## Faults of the product

Each test failed before its fix.

| Fault | Change | Test |
|---|---|---|
| A node that stopped serving between two steps of a closure kept that pass, and closed its next round with it. Members then counted as complete without an entry of the snapshot (I12). It needs over 512 leaderships, which no random test has | `StopRounds` drops the pass | `TestStoppedClosurePassDoesNotCloseNextRound` |
| At cluster version 2 a leader names no members, but its answer still ended a rebooted replica's check of terms. The release repeats that check, and so covers a voter that an append reveals | An unverified disk keeps checking until a leader has named its members | `TestAppendedVoterIsCheckedIfLeaderNamesNoMembers` |
| A scan that skipped blocks could record a range as empty, and later scans then omitted its keys. No request reached this: only history skips blocks, and it has no tombstones | Such a scan records no range | `TestScanThatSkipsBlocksReportsNoEmptyRange` |
| A report withdrew its consistency although the salvage had executed the undo | See below | `TestReportStaysConsistentIfSalvageExecutesUndo` |

## Seed 8098301 before the finalization

The fix in [forgotten-voters.md](../design/forgotten-voters.md) needs cluster version 3, and it deleted the wait for log-only learners. That wait was never released:
`TestRolledBackVoterWaitsForPromotedThirdVoter` fails on 1cd1ebb too. Rule by rule, a new binary at version 2 awaits at least the voters that the release awaits,
and the first row above was the only weaker rule. Restoring the wait would cover one of five known schedules, only during an upgrade. The changelog states the limit instead.

## Two errors of the report

- The salvage amended the report from its plan, whose loss is an upper bound. It now amends it from the patch, just before it stages that.
- A continued shard names a member that returned with a log that is no better. That stays. The member missed the promotion, so nothing proves that its disk is current,
  and the verdict names such a member in every other shard too. Omitting it could claim more safety than exists (I8).

## Changed checks

| Change | Judgment |
|---|---|
| `TestBarrierWithRemovedLeader` pauses the leader | As strict. Its mutation still causes a violation of I12 |
| `TestRemovedVoterDoesNotJustifyNextRemoval`; `removed-voter` removes three mechanisms | As strict. The mutation still causes a violation of I11, and the two new mechanisms have their own |
| `removed-learner` names another test | No mutation showed that `TestRemovedLearnerTakesNoVote` can fail. Restored |
| `candidate-voters` replaces `log-only-learner-wait` | The same for the script of seed 8098301. Restored |
| The ledger promotes only after the switch to async | It lost the plain link cut on real processes. Restored as `TestConsistentPromotionBeforeSwitchToAsync` |
| `CheckRefusal` judges shard by shard | Stricter |
| A second flipped bit in a log segment | Stricter. The log corrects one, and half of the faults are still single bits |
| An import with a shorter intact log succeeds | Sound. The refusal was a limit of the product, and the keys are still compared |
| An import's loss needs injected damage | Too lax: damage to any shard sufficed. Narrowed |
| An interrupted transaction has two or four keys | Sound. The killed step's request may arrive, and all six are required afterwards |
| A salvage's expected keys come from its target if the leader lacks the history | Sound. That case failed before it compared anything, and the reference is still the undamaged state before the salvage. It trusts the target's undo |
| `floor-stalled-node` replaces `exhausted-disk-stops-floor` | As strict. The test of the full disk is unchanged, and catches the new mutation |
| `runFalseVerdictTest` waits 1 s before it destroys the site | It hides no violation of I8: a controller without a durable commit index has no evidence of the state, and every node that acknowledged a write has (I5). But it removed the early power loss from four other cases. Restored for those; 60 seeds pass |
| `spec/check` runs in parallel; `test/run` splits packages | The same searches and tests run |

`TestRecoveryFromImageBeforeUndoKeepsWritesUntilExported` began to fail after a change of timing. It stops the nodes of one shard, which then also were all replicas of
another. This review changed it to apply no transaction to such a shard, and nobody else has reviewed that.

Seed 9310582 of `TestRandomPromotions` failed without this review's changes too. The operator truly stated that no client had seen state 2, which lasted 0.2 s. A returning
controller showed that state, the report was amended (I8), and the rerun of the consistent promotion refused. The harness allowed that only after a false statement.
It now also allows it if the cluster had a state above the stated one. Nobody else has reviewed that either.

## Closed gaps

| Gap | Check now |
|---|---|
| Any damage excused the refusal of any shard as incomplete | The damage must have hit that shard, or the lack of space a node that has held it |
| One damaged disk of the old primary site excused the whole export | A lost write is required if no damaged disk held its shard, or an intact replica with data holds its entry. Each error must name a damaged store or shard |
| No random test had an engine that fails to open beside an intact log | Each complete export of lost writes is repeated with one such store. It must name the store, and each shard that then lacks a write |

In 300 seeds of `TestRandomPromotions`, 1,438 lost writes beside a damaged replica were required, and 572 were still excused. 169 of 182 exports without one engine were complete.
Seed 9310241 was an error of the new check: the export of an unavailable shard starts with its keys, so a later version of a key stands for an earlier one.
